# `check` hung on a damaged node count

The pool fuzzer timed out. A lease scan repairs an invalid node count word, and repeats until the word is valid. An inspector's port
cannot write, so its scan never ended. It now adopts the count that the port words show, without a repair. The input is
`tests/fuzz/seeds/pool/damaged-node-count`.

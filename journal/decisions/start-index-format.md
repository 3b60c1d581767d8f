# The format of a start index, and how it is recorded

**Problem.** A lazy start needs layer tables before it has the layers. They must come from the registry, which anyone with push
access can write, and each serial request to it costs about 50 ms.

**Finding it.** The usual chain is the list of referrers, the referrer's manifest, a signature blob and then the data: four round
trips, and one manifest for each junk referrer. A list repeats each manifest's annotations, in the API and under the fallback tag.
So the signed statement, which names the four blobs, is an annotation: one round trip finds and authenticates it, and the second
fetches the tables. The API and the tag are asked at once, which also serves a mirror that has only one of them.

- The statement is text with one encoding. The parser encodes it again and compares, so no two readers can disagree about it.
- It names the registry, the repository and the manifest. Without the repository, a tenant could copy a signed index to a repository
  under another prefix. The cost is one more `optimize` for each copy of an image.
- An older index of the same key and image stays valid. Replaying it gives an older trace, and nothing else.
- Someone who can push can hide an index behind 256 forged signatures or a list above 4 MiB. The pull then runs without an index.

**Blobs.** Windows are 32 KiB for each checkpoint and few are ever needed, so they are read by range: for a Node.js image, the
tables have 179 KiB and the windows 6.05 MiB, with checkpoints every 256 KiB. A frame of the pack has pages of one layer, so that a
rack skips the frames of layers that it has. Ranges carry no digest, because every page is checked against the table.

**Recording.** The first plan was to record through a node. There, the kernel's cache and the replay of an earlier trace hide reads,
and a build pipeline has no rack. `rackpool-optimize` instead serves the same EROFS images from temporary files through a FUSE
file system of its own, in a private mount namespace, and runs the container with the code of `run`. The Node.js image takes 2.9 s in all.

**Wrong guess.** `load_layer` with a small checkpoint interval would do. It finds one checkpoint for each input block, so the command
decodes the blob itself in inputs of 32 KiB and loads the resulting stream.

**A trap.** After an unrelated compile error in a lambda that is passed to `catch_exceptions`, GCC 12 takes its result for `void` and
instantiates that template without end: 17 GB within minutes. `-fmax-errors=4` shows the real error.

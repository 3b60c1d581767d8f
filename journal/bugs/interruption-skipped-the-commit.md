# A test of unknown outcomes could skip the commit

`InterleavingTest` repeats a command and cuts its link before the first, second and each further pool operation. It expected one of
those runs to end with an unknown outcome. The number of operations before the commit varies with the heap's state, so the count could
step over the commit, and the test failed once another change had altered that number. It now counts only the atomics on the index and
the transaction table.

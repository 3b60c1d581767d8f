# Lost index memory read as absent keys in an overcommitted file

**Found by** the review of the journal, a model-run test of 0.2.0.

**Symptom.** In a pool of 256 MiB on a file system of 200 MiB, a hole in the index made 20 saved keys `not_found`,
and `check` passed.

**Cause.** An empty slot is a non-zero word, so that zeros show a loss. To stay sparse, a pool that exceeded the free
space used zero instead, even if its index needed only 1 MiB.

**Fix.** `create_pool` always writes the index, and fails with `full` if the index does not fit. Keeping zero slots for
an index that does not fit would have kept the wrong answer for the largest pools. Only tests and benchmarks that
model 4 TiB with a billion entries still choose them, through an internal option.

**Limit.** An existing pool with zero slots keeps them. An export and an import into a new pool replace it.

**Tests.** `IndexDamageTest.PoolThatExceedsItsFileSystemHasSparseSegmentsButNoSparseIndex` and
`test_full_file_system.py::test_index_that_exceeds_its_file_system_is_refused`.

**Cost.** An overcommitted file takes its index's space at once, by default 1/256 of a large pool.

# The backup of a nearly full pool did not import whole

**Found by** the test of the core's fixes, a model-run test.

**Symptom.** Of 84 values that cycle through 850,000, 610,000 and 550,000 bytes in 64 MiB, 79 imported into a pool of the same settings.
Version 0.2.0 imported all. The backup of a full pool could also fail from a pipe.

**Cause.** A file was imported by falling size, which can need more segments than the source had. A pipe was imported in its own order.

**Fix.** `segment_packing.cc` solves the cutting stock problem for all blocks above 1/128 of a segment: column generation, then rounding.
One session writes them in the order of the plan, and smaller values fill the tails afterwards. A pipe is first copied to a file in `$TMPDIR`.
Exporting in address order was rejected, because it would not help existing backups.

**Tests.** `test_import_limits.py`: `test_a_backup_with_three_large_sizes_imports_whole` and
`test_a_backup_of_a_full_pool_imports_from_a_pipe`. `segment_packing_test.cc` bounds the plan. 40 full pools of 32 to 256 MiB with two to six
random sizes all imported whole, half of them from a pipe; 2 of them did not before.

**Cost.** 472 MB of values of 50 to 300 kB import in 0.69 s instead of 0.62 s on `file`, and in 1.46 s instead of 0.91 s over TCP on loopback
(five cores, one run each). Planning took up to 5.7 s with 1,000 distinct sizes, and under 0.1 s with 30. A planned value that the pool already holds keeps its
version. A pipe saves nothing until it ends or its copy reaches the pool's size or half of the free space in `$TMPDIR`.

Many distinct sizes cost more, because each size class reads and verifies every backup block that holds one of its values. A model-run test
of the core's fixes measured these imports into 512 MiB:

| Values | Before | After |
|---|---|---|
| 10,000 of 17 to 64 kB, 2 MiB segments, `file` (one run) | 0.45 s | 1.71 s |
| The same on `tcp` (one run) | 0.72 s | 2.62 s |
| 30,000 of 2 to 30 kB, 256 KiB segments (two runs) | 0.47 s, 0.34 s | 5.30 s, 5.28 s |

**Still open.** What exceeds that copy is imported without a plan. A plan can have one segment more than the source, which a pool of fewer
than 20 segments cannot take from its reserve.

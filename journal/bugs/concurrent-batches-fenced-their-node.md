# Concurrent large batches fenced their node

**Found by** the model-run test of the speed changes, before any release.

**Symptom.** On a steady 1 Gbit/s link, one thread repeated a `get_batch` of 8,192 values of 800 bytes for a second. Then 32 threads each called it once, and
the node was fenced in 8 of 8 rounds.

**Cause.** Each section took the whole byte budget, which one thread had raised to 8 MiB. Groups of puts did the same, up to 1 MiB each.

**Fix.** A `ByteReservation` keeps the sum of a node's sections and groups within twice the budget. One that gets less still takes 1,024 keys, or 256 KiB of
values, as in 0.3.0. The script then had no failed call in 4 of 4 rounds.

**Cost.** A node with many threads splits its large batches into more sections.

**Test.** `TcpBatchTest.SectionsShareTheByteBudget`.

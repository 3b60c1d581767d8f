# A join on a full disk attached to private memory

**Found by** the test of the operator's tools, a model-run test of 0.2.0.

**Symptom.** While the pool file's file system was full, a join under a new id succeeded but worked on zeroed
private memory, and was never fenced. Two nodes held one lock, intact values read as `corrupt`, and confirmed
puts were lost.

**Cause.** A store into a hole of the file raises `SIGBUS`, whose handler replaces the mapping with anonymous
pages. A node notices that by its port word, which then reads as unused. But the id's thread table was a hole,
and the attach stored the port word after the replacement.

**Fix.** An attach ends with a check of the pool id in the mapping's header, which no node stores. The same
mistake was in three more places: the TCP pool process's attach, a revocation through a replaced mapping,
which found no thread to signal and reported success, and fault injection.

A new pool file also has all its words up to the end of the index allocated. So a join and an export
work on a full disk, instead of failing. That alone would not do: older files have the holes, and a
copy-on-write file system can fail any store.

**Tests.** `test_disk_failures.py::test_join_on_a_full_file_system_reads_the_pool_or_fails` and
`test_new_pool_file_can_be_exported_from_a_full_file_system`.

**Cost.** A new file takes 32 KiB more for each node and application id, and its segment and lock tables, at once.

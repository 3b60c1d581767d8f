# After a failed write-back of a table, an image's files read as zeros

**Found by** the model-run test of images, on a thin volume that was full for a moment.

**Symptom.** Once the kernel had reclaimed the table's pages, files read as zeros with exit code 0 on XFS. On ext4 the
node died of `SIGBUS`.

**Cause.** A table of 128 KiB or more was verified once, in the page cache, and then used through a shared mapping. The
kernel marks a page clean after a failed write-back, and later reads the disk in its place. Smaller tables are copied to
the heap, and a spilled page is hashed at each read, so neither had this bug.

**Fix.** The mapping of a table on a disk is private, and each page is copied before the checksum is computed. While the
copies exceed 64 MiB, the disk thread frees the oldest, after `fdatasync` and a comparison with an `O_DIRECT` read.
`fdatasync` alone does not report an error that another descriptor has reported. A table that fails keeps its copy, with a
warning. Above 256 MiB of copies, the thread that maps a table compares it first, so that a restart with many images does
not copy all their tables. Tables on tmpfs are not copied.

**Test.** `test_files_are_intact_after_a_failed_write_back` and `TableMappingTest`.

**Cost.** With 30,000 files (6.0 MiB of tables) on a disk, the node's anonymous memory grew from 5.8 to 11.9 MiB. The first
`mount` on a second node took 63, 63 and 124 ms, against 45, 59 and 79 ms before, alternately on busy cores. Above 256 MiB
of copies, a pull or start waits for the disk. A file system without `O_DIRECT` keeps all copies.

**What remains.** A table whose copy was freed is not verified again, so a disk that later changes its blocks still causes
wrong bytes (`test_files_are_intact_after_the_disk_changes_a_verified_table`), and by the code a read error still causes
`SIGBUS`. Keeping every copy would prevent both, but one image may have 2 GiB of tables, so a tenant could then exhaust the
node's memory.

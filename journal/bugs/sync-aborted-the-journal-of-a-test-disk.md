# A test's own sync made its disk read-only

`test_record_is_written_again_after_a_failed_write_back` failed once because the node could not restart on a read-only file system. The
kernel's log showed a lost write of a new metadata block, and then an aborted journal. That block was probably part of an extent tree.

The fixture fails the first write to each block, and ended with a sync of the whole file system, which writes metadata in place. The two tests
of records no longer end with it. Their node synchronises its own log during the fault, which they assert.

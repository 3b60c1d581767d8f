# A refusal at the quota waited for malloc inside a read section

**Found by** `test_puts_in_many_sections_at_the_byte_quota_do_not_fence_the_node`, in a whole run of the tests.

**Cause.** Counted quotas sample the segments for each refused put, in vectors of tens of KiB. With 256 threads, a boosted thread waited for the lock of a `malloc` arena
whose holder was starved. Eight copies of the test at once failed 5 times in each of two rounds; 1745819 passed all eight.

**Fix.** The tenant table and both samples use the thread's arena. 16 of 16 then passed.

**Wrong guess.** Stacks showed many threads in `mmap`, so I first changed only the charge. 4 of 8 still failed. The second sample, for the error's text, showed in a debugger.

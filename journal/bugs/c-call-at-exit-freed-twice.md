# A C call that failed in an exit handler freed memory twice

**Found by** the model-run test of values.

**Symptom.** A call that failed in an `atexit` handler, or in the destructor of a thread key, aborted the process before it closed its session. The
pending `rackpool_put_async` was lost.

**Cause.** The thread's latest error was a `thread_local` with a `std::string`, whose destructor runs before both kinds of handler.

**Fix.** The message is in a thread-local array, which has no destructor. Of the library's other thread-local objects, only the arena and the owner of
OpenSSL's state have one, and both already have a flag that outlives them. The services' objects are not reachable from an exit handler.

**Cost.** 5 KiB for each thread. A longer message is truncated.

**Test.** `test_failed_call_in_an_exit_handler_keeps_pending_puts`.

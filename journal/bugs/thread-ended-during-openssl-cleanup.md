# A thread that ended during `exit` crashed a TCP application

**Found by** the test of registries and images, a model-run test. A program initialised OpenSSL, loaded the library,
and returned from `main` while its worker threads were ending. 12 of 1,528 exits crashed.

**Cause.** Each thread that calls a TCP node has OpenSSL state. When it ended during OpenSSL's cleanup, OpenSSL's
thread destructor and the cleanup both freed that state.

**Fix.** Such a thread waits for the end of the cleanup, which removes the destructor. An exit handler that is
registered during the cleanup reports that end. Freeing the state after each use instead would clear the
application's error queue and allocate inside read sections.

**Test.** `test_thread_frees_no_openssl_state_during_the_cleanup`.

**Cost.** An explicit `OPENSSL_cleanup` does not report its end, so the first threads that end after it wait 3 s. The
race remains if a cleanup takes longer than that.

## Attempts to remove the timeout (F12)

| Option | Result |
|---|---|
| Learn of the end from the callback of an `OBJ_NAME` type, which the cleanup calls after it has removed the destructor | Built. After `OBJ_NAME_new_index`, OpenSSL 3.0.19 called a null pointer in its own `OBJ_NAME_add`, at the first key generation |
| Wait without a timeout once `exit` has begun | Not built. If a library's constructor has initialised OpenSSL, the cleanup is part of the dynamic linker's handler, and the end is reported only after that. A later library that joins its threads there would hang |

# A pipe or a frozen host can read the pool that replaces a lost one

**Found by** the review of the journal. **Open.**

**Symptom.** A device loses its pool, and a host without a record of that pool formats it. A pipe that references pages of
a zero-copy layer then returns the new pool's bytes. So would the containers of a host that was frozen meanwhile.

**Cause.** A blank device holds no trace of its users, a frozen host runs no code, and Linux cannot revoke a pipe's pages.

**Options.** No protocol in the pool can tell a new device from one that is still mapped. Formatting only on an explicit
command would turn the automatic case into an operator's assertion. That changes the documented setup, and was not built.

**Test.** `test_pipe_never_shows_the_next_pool`, which is expected to fail.

# containerd dropped a short container's output, and a test failed

**Found by** a run of the system tests under 35% simulated steal time.

**How it showed.** `test_redirect_target_is_answered_without_registry_credentials[1.6]` once got an empty log and exit code 0 from the reference
containerd, which runs without RackPool. A loop of 603 containers under the same load did not repeat it.

**Cause.** containerd opens a container's output FIFOs in the background, and the container's exit cancels an open that has not returned. With
`strace -e inject=openat:delay_exit=1500000` on `/proc/self/fd/N`, 4 of 4 logs were empty, and containerd logged "reading from a closed fifo".
That matches the symptom, but containerd's log of the original failure was not examined. `delay_enter` loses nothing, because the shim waits for a reader.

**Fix.** `run_container` opens both FIFOs before the start, and appends what containerd has left in them to the log. With the same delay, 10 of 10 outputs
were complete on containerd 1.6, 1.7 and 2.1, although containerd still logged the error.

**Test:** no committed one; every test that runs a container uses that function.

# A node reported a lost pool while it joined the new one

**Found by** `test_dax_mounts.py`, which failed once on an overloaded machine.

**How it showed.** `status` showed the node as live in the new pool, and a put through it exited with 6, "has a zeroed header".

**Cause.** A session fails at once while the latest join's error is `corrupt`. That error stayed until the next join had finished, which took 0.8 s in the guest.

**Fix.** A join clears the error when it accepts a new pool, so the call waits for it.

**Test.** `RejoinTest`.

**Cost.** None.

In the same run, a test could not format the device that it had just zeroed, because its first 2 MiB were not zero. Presumably the running node had stored a heartbeat behind `dd`.
That refusal is right, so the test now zeroes them again, as the error advises.

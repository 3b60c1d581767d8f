# `down` of several devices did not wait for lock extensions

**Found by** the test of the core's histories.

**How it showed.** After `down` of three devices and `up`, a second application got a lock up to 1 s before the extension of the first holder ended.

**Cause.** The wait read a pool file, which devices do not have.

**Fix.** `down` reads the same words from the copies of the root shard. A machine without one waits in any case.

**Cost.** `down` takes up to 1.5 s longer on a machine without the root shard.

**Test.** `test_down_waits_for_the_extensions_of_devices`.

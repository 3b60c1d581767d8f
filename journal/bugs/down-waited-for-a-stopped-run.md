# `down` waited for a stopped `run`

**Found by** the test of the operator's tools.

**How it showed.** After Ctrl-Z, or with `run | less`, every `down` stopped the nodes and then failed after 20 s, and `up` refused the rack.

**Cause.** `down` waited for the lock of the container's bundle, which `run` holds until it exits.

**Fix.** `down` deletes the container, gives its owner 3 s, and then removes the bundle itself. It does not kill the owner, whose remaining output is still delivered.

**Test.** `test_down_does_not_depend_on_the_run_process`.

**Cost.** `down` takes 3 s longer for each such process.

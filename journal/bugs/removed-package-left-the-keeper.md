# Removing the package left the mount keeper

**Found by** the model-run test of the package under systemd.

**Symptom.** After a removal under `rackpool-node.service`, the mount keeper and its mounts stayed, without a program that could remove them.

**Cause.** A stop of that unit ends only the node process, so that containers survive a restart.

**Fix.** After it has stopped the units, `prerm` runs `rackpool down --force --keep-pool`, as a stop of `rackpool.service` does.

**Test.** `test_package_removal_ends_the_keeper_and_keeps_values` runs the script on a real rack, with a stub for `systemctl`.

**Cost.** A removal kills the node's containers, which formerly waited for a new installation. An upgrade still keeps them. If `down` fails,
it prints its error and the removal continues.

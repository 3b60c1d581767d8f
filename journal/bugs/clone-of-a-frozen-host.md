# A clone marked its frozen original as off

**Found by** the review of the journal.

**Symptom.** A machine with a copy of a host's name and token took the frozen original for its own earlier boot, and
ended its claim and quarantines. The original could then resume and write to reused memory.

**Cause.** Everything that identified a machine was on its disk.

**Fix.** Services store a hash of `/sys/class/dmi/id/product_uuid` in spare bytes of the host's record. A new boot
reuses a record that is not off only if it has the same hash, and otherwise asks for `fence --host`. The UUID is not part
of `HostId`, because only root can read it and because pins name their host by that id across an upgrade. On two QEMU
guests, the clone of a frozen serving host was refused.

**Still open,** because the pool shows the same in both cases: a clone that has the original's UUID or whose original has
none, against a restart; and a `fence_host_map` with the wrong plug, against a right one. Requiring an operator after
every restart would close the first, and end unattended recovery.

**Tests.** `NativeHostsTest.CloneOfAFrozenHostIsRefusedUntilThatIsOff`. `test_wrong_plug_releases_nothing` is expected to fail.

**Cost.** A machine whose UUID changes needs one `fence --host`. After a restart, an unprivileged application cannot
join before the host's node or pool process has started.

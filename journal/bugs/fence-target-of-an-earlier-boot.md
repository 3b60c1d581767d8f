# A host that crashed during its fence agent was powered off after its reboot

**Found by** the second test of the operator's tools.

**Symptom.** After the reboot, and before its units started, the host ran one `rackpool list`. Another host then ran the
fence agent for it.

**Cause.** The new boot reused the host's record with its `fence_target`, which counts as holding something. Only a
service cleared it.

**Fix.** Every process clears an abandoned target when it attaches, and in `maintain_host`. It holds `kFencerLock`
meanwhile, which a plain store in `register_host` would not, so it cannot clear the target of a running agent.

**Test.** `NativeHostsTest.ApplicationClearsTheTargetOfItsHostsEarlierBoot`.

**Cost.** One more load of the host table in each join.

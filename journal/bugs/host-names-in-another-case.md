# The fence agent got the plug of a host whose name differed only in case

**Found by** the test of the native back end, on three QEMU guests.

**Symptom.** `HOST1` froze. The agent ran with the plug of the healthy `host1`, and its success released `HOST1`'s memory.

**Cause.** The check for an ambiguous name compared bytes, while `fence_host_map` and `fence --host` ignore case.

**Fix.** `HostRecord::has_name` ignores case, and serves that check and `fence --host`. A host also counts as targeted
by an agent that runs for its name in another case. The hash in `fence_target` stays that of the exact name: with a new
hash, hosts of two releases would miss each other's targets during an upgrade, and could power each other off.

**Tests.** `NativeHostsTest.AgentDoesNotRunForANameThatAnotherHostHasInAnotherCase` and
`HostIsTargetedByAnAgentForItsNameInAnotherCase`.

**Cost.** None.

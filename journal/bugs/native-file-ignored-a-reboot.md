# A native pool in a file ignored a reboot's downtime

**Found by** the model-run test of the operator's tools. No release has it.

**Symptom.** A native rack stopped with `down --keep-pool` while an application was attached, and the machine rebooted. The downtime was added to every time to live: a value was
readable 8.4 s after its expiry.

**Cause.** While a port is attached, a successor [ignores the wall clock](takeover-used-the-wall-clock.md), unless that port is of an earlier boot of its machine. In a regular file, every boot has the same
`HostId`, so the port looked like a running host's.

**Fix.** Each pool process stores a hash of the kernel's boot id in an unused word. Only one boot uses a regular file at a time, so another hash proves that every attached node has ended.

| Rejected option | Why |
|---|---|
| Always use the wall clock for a regular file, or after a clean stop | Its nodes can outlive the pool process, and a successor in another time namespace would then trust its wall clock |
| Count only ports whose file lock is held | A running node gives up its lock after 2 s without an executor |

A file that 0.3.0 has stopped lacks the hash, so its first start still behaves as before.

**Test.** `test_downtime_of_a_reboot_counts_although_a_port_stayed_attached`.

# Under a cgroup's memory limit, puts got all devices killed

**Found by** the test of the operator's tools, a model-run test.

**Symptom.** Three devices with a pool of 512 MiB shared a limit of 900 MiB. After about 2,570 values of 100 kB, the OOM killer ended devices, etcd and the node in a loop.

**Cause.** Each segment was compared with the limit, not with what remained of it, and cgroup v1 was ignored.

**Fix.** A head charges each segment to a [budget](../decisions/device-memory.md) of the remaining memory, and refuses the claim without it. A new replica is
allocated in parts, with a check before each.

**Cost.** One thread of each device measures the memory every 50 ms. Writes are refused 64 MiB and 1/128 before the limit.

**Test.** `test_devices_refuse_writes_at_the_limit_of_their_cgroup`.

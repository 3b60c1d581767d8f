# A `resize` beyond the cgroup's memory limit killed the pool process at every start

**Found by** the test of the operator's tools, a model-run test.

**Symptom.** A TCP pool of 256 MiB under a limit of 600 MiB was resized to 568 MiB. The OOM killer ended the pool process, and each successor, which found
the request again. A stop saved no snapshot, so a reboot lost all 2,000 keys.

**Cause.** The grower compared the file's new size with the limit once, without the cgroup's other usage, and ignored cgroup v1.

**Fix.** The available memory is the lowest, over the machine and all ancestor cgroups of both versions, of the limit less the unreclaimable usage. The grower
also leaves a headroom of 64 MiB and 1/128 of the limit, and checks before each part of 8 MiB. A successor that finds a request without memory therefore
refuses it and truncates the file, so attempts need no count.

**Cost.** A growth into the headroom is refused. Swap does not count.

**Test.** `test_resize_beyond_the_unused_memory_of_the_cgroup_is_refused`, and `AvailableMemoryTest`.

# The contention tests exhausted the machine's memory

**Found by** a full run of `.ci/run`.

**How it showed.** Under the address sanitizer, the kernel killed `FirstPutContention.EveryAttemptEndsQuickly` and a regression
seed on a machine with 125 GiB. Three contention tests held 36 to 46 GiB each.

**Cause.** A campaign runs a batch of seeds in one process, whose memory grows with each run. These runs have 500 nodes.

**Fix.** Each of their seeds gets a process of its own. Seeds, workload and limits are unchanged.

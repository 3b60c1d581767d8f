# The contention tests exhausted the machine's memory

**Found by** a full run of `.ci/run`.

**How it showed.** Under the address sanitizer, the kernel killed `FirstPutContention.EveryAttemptEndsQuickly` and a regression
seed on a machine with 125 GiB. Three contention tests held 36 to 46 GiB each.

**Cause.** A campaign runs a batch of seeds in one process, whose memory grows with each run. These runs have 500 nodes.

**Fix.** Each of their seeds gets a process of its own. Seeds, workload and limits are unchanged.

**Remainder, fixed later.** The regression seed 1 with 1,000 nodes still took 20 GiB, and 30 GiB under the address sanitizer. The first
guess was the hash table of each host's cached lines. Chunks of 64 lines made 200 seeds about 20% faster, and saved no memory. Sampled stacks
showed the pin checker: it gave each process a copy of the whole pool. It now keeps only flushed prefixes, and the seed takes 0.6 GiB.

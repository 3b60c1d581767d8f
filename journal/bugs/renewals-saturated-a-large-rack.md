# Lease renewals saturated a machine with 1,000 nodes

**Found by** `test_rack_keeps_every_promise[file-1000]`, with seeds 4202090526 and 3333748042.

**How it showed.** 122 and 2,082 healthy nodes were fenced, and rollbacks were late. No check of values failed. Eight more runs of the first
seed fenced 144, 1, 2 and five times 0 nodes. The three failures had 2 to 21% of stolen time, and the others about 3%.

**Wrong guesses.** A convoy from 6a7a792's priority inheritance had no support. Nor did other guests steal the time: 32 busy loops lost 1 to
2%, while the rack lost up to 48%. The stolen time was the hypervisor's work for the rack's own interrupts.

**Cause.** With a writer process, each renewal wakes the writer and then the lease thread. Both have real-time priority, so Linux wakes each on
another core, and rebalances the cores after every switch. On this virtual machine a futex round trip took 11 us on one core and 82 to 128 us
between two. Lease threads and writers took 70% of all samples of 32 cores. Once they saturated the cores, ordinary threads could not end their
read sections, their nodes were fenced, and the rejoins added more load.

**Fix.** In a pool of 128 or more ports, a real-time lease thread restricts itself and the writer's lease thread to its current core for the
wake-up, and then restores both affinities. The writer preempts it and responds, so no other core takes part.

**Options.** Permanent affinities would also save the balancing after each timer, but a busy thread of a higher priority would then stop every
node of its core. A tick of 62 ms would only halve the load, and doubles each grace period.

**Measurements.** Every run, in order. Builds and other tests ran on up to 16 cores meanwhile.

| Code | Cores | Seed | Result |
|---|---|---|---|
| Before | 32 | 4202090526 | 514 healthy nodes fenced; 1,585 s of system time |
| After | 32 | 3333748042 | Passed; 647 s |
| After | 32 | 4202090526 | Passed; 1,046 s, half of it in [the first joins](first-joins-read-single-words.md) |
| After, with that fix too | 16 | 4202090526 | Passed |
| Before | 16 | 4202090526 | Nodes were still fenced after 9 minutes, when I ended the run |

**Cost.** Seven more system calls for each renewal in such a pool, and [a watchdog thread](busy-core-stopped-a-renewal.md).

**Tests.** `WriterProcessTest.RenewalOfALargePoolRunsOnTheLeaseThreadsCore`, and the unchanged torture test.

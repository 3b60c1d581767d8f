# Handshakes and polls fenced the nodes of a large rack on several devices

**Symptom.** `torture --devices 4 --nodes 256` fenced healthy nodes while they joined. 1,000 nodes on 8 devices had never run.

All runs used 12 virtual cores, which compilers shared. Each row is one run, with `--faults device`.

## Over TCP

A profile of 1,000 joining nodes had 40% of its samples in libcrypto, and most fences were "in an open read section".

| Cause | Change |
|---|---|
| A thread that found no idle connection opened one inside its section. That handshake queued behind those of all joining nodes, and each rejoin added more | Threads share established connections, and one of them polls for all. A connection is added in non-blocking steps, and only after 16 collisions in 250 ms. The join also connects the lane of pages |
| A join computed its handshakes at real-time priority | The boost begins with the first lease |
| The devices' loops polled with `sched_yield`, which gives way to no other autogroup. That was 25% of the samples at 400 nodes | A device with over 768 connections does not poll |

The first two changes were not measured apart. Waiting for an idle connection, as a link to one device does, was rejected: a batch needs
several devices at once, and on a slow link the queue would lengthen every section.

| Nodes, devices | Code | False fences | Other result |
|---|---|---|---|
| 256, 4 | Before | 374 | |
| 256, 4 | After | 0 | Passed, with 3 device faults |
| 1,000, 8 | Before | 212 | 351 incarnations joined in 38 s |
| 1,000, 8 | The first two changes | 0 | About 460 joined in 26 s; a call blocked for 20 s |
| 1,000, 8 | After | 0 | 822 joined in 60 s; a call blocked for 20 s |
| 1,000, 8, `--operations-per-s 4000` | After | 0 | 848 joined in 48 s; a call blocked for 20 s |

With 4 nodes of 4 threads, sharing gave 4,613 and 5,221 lookups/s against 5,126 and 4,951.

**What remains.** A join takes 3 handshakes for each device, and cost about 0.4 s of processor time. This machine's OpenSSL configuration
prefers P-384, with which a handshake takes 7.4 ms in a loop; one X25519 operation takes 0.04 ms. RackPool leaves the choice of the
group to that configuration, because a fixed list would also override an operator's FIPS or post-quantum choice. So 1,000 joins saturate
12 cores for about a minute, and no run over TCP reached its first device fault.

## On `file`

A waiting call woke every 10 ms, and its link polled a device every 15 ms. Once a device was slow, 1,000 real-time agents did so together.
They took 4.8 cores, and starved the device further. Both intervals now grow with the node count, to 4 times at 512 nodes, and the agents take 0.4 to 0.9 cores.
A larger factor would delay the detection of an isolated device while only one node runs.

| 1,000 nodes, 8 devices | Operations/s offered | Device faults | False fences | Other result |
|---|---|---|---|---|
| Before | 20,000 | 1; 0 | 89; 113 | Puts blocked for 20 s, and loads overlapped |
| After | 20,000 | 2 | 0 | Puts blocked for 23 s, and two loads overlapped |
| After | 4,000 | 3 | 2 | No other violation. Steal time was 20 to 30% at the fences |
| After | 4,000 | 3 | 0 | A call blocked for 20 s, and 88 updates were refused |

The blocked calls whose kind was recorded were puts, presumably waiting for free segments. That is not diagnosed.

**Tests.** `DeviceConnectionTest`. The limits on polling have none.

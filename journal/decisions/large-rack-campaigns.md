# Seeds and 1,000-node runs before 0.2.0

## Problem

Much of the core had changed since 6075d56, and none of it had run at 1,000 nodes or on new seeds. These are all the runs.

| Code | |
|---|---|
| A | `b72388a` |
| B | The first three fixes below |
| C | The five commits up to `6125e22`, applied to `98a3593` |
| D | The three commits up to `923c015`, applied to `6b03c80` |

## Fixes

| Symptom | Cause | Fix |
|---|---|---|
| `slow_network.py` fenced healthy nodes | The sealing thread woke every 32 ms for an idle open segment, and took a third of the nodes' processor time | It sleeps until an append, pressure or the timeout |
| `RandomStoresDamageOnlyVictimsOwnValues` failed in most runs | Unscanned segments piled up behind an audit's last wait, so that values presumably evicted the test's page | Another failure ends that wait |
| 14 `single_flight` seeds | A waiter completed a window from before the holder's recovery | A gap restarts the window |
| 130273833 | A waiting allocation made the cleaner pause between due segments | Due segments come first |
| 130314452 | A stopped clock kept a refusal valid after the others had stopped reporting unlinks | It ages by epochs |
| 140010304, 140030059 | A slow clock lengthened the first fix's sleep | The sleep is bounded |
| 140020044, 140040252, 140060598 | A page read paused before each extent | It pauses once |
| 170061018 | A leaving node still fenced after it had stopped its recovery job | The cleaner stops first |
| 150702881, 161560591 | The checker attributed a block to an earlier write of the same batch | It takes the latest |
| Overlapping loads in `slow_network.py` | The checker excused only injected slowdowns. These loads took 0.7 to 1.6 s to generate at most 1 MiB | A load of over 500 ms counts as slow |
| By reading | The key's hash alone triggered a sample of the index. A tenant that avoided those keys added 2,940 to a quota of 1,125 | The hash covers the block's offset |

## Seeds

| Code | Seeds | Failures |
|---|---|---|
| A | 500,000; 1,000,000 with `--features native`; 1,000,000 of `rackpool-native-simulator` | 4; 10; 0 |
| B | 500,000; 4,800 with `--node-count 100` | 2; 5 |
| C | 1,000,000; 1,000,000 with `--features native`; 10,000 with `--node-count 100` | 1; 1; 4 |
| D | 600,000 | 1 |

## `slow_network.py`

Each row is one series on an 8-core virtual machine, with the slowest fence and rollback of each passed run in ms.

| Code | Runs |
|---|---|
| 6075d56 | 1259/1411 |
| A | **5 false fences**, **deadlines not exercised**, **6**, **1** and **44 false fences** |
| A | **Overlapping loads**, **deadlines not exercised**, 1177/1337, 978/1063, **overlapping loads** |
| B | **Overlapping loads**, 1143/1321 |
| B | 1168/1265, 1092/1176 |
| B | 1184/1283, 1190/1325 |
| C | 1447/1624, 1183/1360, 1158/1245, 1170/1303, 1175/1300 |
| C | 1164/1337, 1431/1599, 1106/1287, 1151/1234, 1145/1287 |
| D | 1103/1215, 1082/1195, 1116/1224, **1 false fence**, 1138/1252 |
| D | 1080/1212, 1108/1248, 1132/1259, 1445/1631, 1092/1207 |

By my mistake, the end of the run with 44 shared its machine with the start of a run of B.

## Separate machines

1,000 nodes on 32 machines of 2 cores ran for 65 s, and a quarter was cut off twice for 8 s. The flags are those of
[slow-networks.md](slow-networks.md). These hosts carried about twice the packets of the earlier ones, so the overload
runs do not show that the earlier overload failures are fixed.

| Code | Run | Segments/s, steal | False fences | Slowest fence, rollback (ms) |
|---|---|---|---|---|
| A | One machine's link did not return after the first partition | 105,000, 2% | 0 | 877, 954 |
| A | Overload | 115,000, 6% | 0 | 933, 1,016 |
| C | | 102,000, 3% | 0 | 887, 1,026 |
| C | | 100,000, 3% | 0 | 863, 955 |
| C | | 93,000, 5% | **1** | 929, 1,043 |
| C | Overload | 108,000, 6% | 0 | 963, 1,039 |
| D | Invalid: my patch for a baseline zeroed the change counts instead of the pause word, and atomicity failed | 113,000, 1% | 0 | 885, 947 |
| D | With a log of each batch's passes | 105,000, 3% | 0 | 857, 909 |
| D | | 106,000, 2% | **1** | 943, 994 |
| D | | 106,000, 3% | 0 | 858, 901 |
| D | | 90,000, 8% | 0 | 961, 1,099 |
| D | Overload | 120,000, 3% | 0 | 1,206, 1,463 |

## Not fixed

[section-limits.md](section-limits.md) continues from here.

- **Both false fences on separate machines hit a `get_batch` of four contended keys inside the caller's read section,** about a second
  after hundreds of nodes had joined. The calls took 1.3 and 1.5 s. `repeat_batch` has no bound, and the logged run had up to 12
  repetitions. I guessed that batches ended each other's pause of atomic publishes. D prevents that between different epochs, and still
  failed, so its gain is unmeasured. Not tried: a count of the pausing batches.
- The false fence of D in `slow_network.py` is not diagnosed, because its history was not kept.
- **Seed 180342025 (D):** a closed value segment stays allocated in an empty pool. Its last event is an abandoned cleaning. Not diagnosed.
- Seeds 170000643 and 170060989 (C, 100 nodes): several fencing nodes fail in a row within one lease of 200 ms, and a takeover is late.
- Seed 170010186 (C, 100 nodes): a reader on a congested link pauses at each poll of a load lock, and takes over ten leases.

## Rejoins and file locks

`torture` on 1,000 nodes of a mapped file fenced healthy nodes in two of three runs with seed 831085537, while 6075d56 passed
its one run. A profile showed the supervisors spinning in `locks_remove_posix`: each close of the pool file scans all its
locks, and a node now holds one more lock and opens the file once more for each join. The longest delay between attempts
now grows with the node count, to 625 ms at 1,000 nodes, and three of three runs passed.
A fourth run, with seed 1813079790, still fenced 37. A join now also releases the mark lock at once, and skips the
conversion checks of a file that has a writer, which saves four opens.

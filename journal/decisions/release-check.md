# The check before the release

These are all the runs of 87293aa, on one virtual machine of 32 cores. The only later source change starts
[a watchdog](../bugs/busy-core-stopped-a-renewal.md) later in a join.

| `rackpool torture` | Seed | Fences | Slowest fence and rollback (ms) | Violations |
|---|---|---|---|---|
| `file`, 32 nodes, 15 s | 2027404333 | 71 | 1,017, 1,021 | 0 |
| `native`, 32 | 1755302012 | 58 | 1,018, 1,020 | 0 |
| `tcp`, 32 | 2557332730 | 91 | 1,505, 1,512 | 0 |
| `file`, 1,000 nodes, 30 s | 56869936 | 1,748 | 1,161, 1,166 | 0 |
| `native`, 1,000 | 3563348128 | 1,537 | 1,123, 1,136 | 0 |
| `tcp`, 1,000 | 2527877704 | 2,489 | 1,538, 1,550 | 0 |

| Other check | Result |
|---|---|
| A model-written history checker: 32 nodes in a pool that is 86 to 94% full, with exports and imports, on each back end | No wrong answer. The `file` run failed with one "healthy node fenced" |
| Containers of two tenants through containerd, `run` and `mount`, on two nodes under faults, on each back end | No wrong file. Starts failed while a node was down, or with `NOT_FOUND` beside removals of their image. The first `native` run did not start, because its script set `cache_mode` |
| 200,000 seeds from 950000000, in each simulator | No failure |
| The `kubelet` stage | 12 of 12 |
| Upgrades of running racks with a simulated reboot, and the pools and exports of all three releases | 40 of 40 |

The history explains that fence. Its client opened an injected stuck section 4 s after the injector's record of the fault, because its
`put_atomic` had waited 6.4 s for space. The node was fenced 1,005 ms later, as promised.

## Cost

Alternating runs of `bench/starts/benchmark.py --scenarios first load --runs 1 --duration 10`. The first run of 6d37236 exceeded my limit of
150 s, and gave no figures. [writer-process.md](writer-process.md) has the replay.

| | 6d37236 | ef6083b |
|---|---|---|
| First start on an idle rack | 274, 262 ms | 301, 317, 303 ms |
| The same on cached local files | 211, 204 ms | 220, 235, 224 ms |
| p99 under load and faults | 926, 783 ms | 1,360, 624, 698 ms |
| Lookups/s meanwhile, of 20M offered | 19.0M, 20.0M | 9.9M, 12.6M, 12.6M |

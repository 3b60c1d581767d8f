# Release 0.3.0

**The release survives a device and starts new images 2.6 to 4.5 times sooner. It misses its main number:** the p99 of first starts under load is 3.3 times
cached local files, against a target of 1.4, and no better than the previous release's. [The figures](release-0.3.0-figures.md) have every target, each run beside
`1745819`, and the cause of each miss that has a profile.

| Target | `1745819` | 0.3.0 | Goal |
|---|---|---|---|
| p99 of first starts, over local files | 3.4x beside 7.6M lookups/s | 3.3x beside 19.3M | 1.4x: missed |
| Cores for Tundra's load: `put`; `put_async`; that on `native` | 17.7; -; - | 10.1; 5.7; 7.3 | 8: missed; 5: missed; 9: met |
| Lookups of one machine | 17.8M/s | 63M/s | 100M/s: missed |
| Pipelined puts on four devices | - | 4.0M/s, with two copies | 20M/s without copies: missed |
| Cold start of 2 GB; after `optimize`; of 6 GB | 8.6 s; -; - | 3.3 s; 1.9 s; 3.4 s | 4.5 s: met; 2.5 s: met; 3 s: missed |
| Download of a rebuilt layer | 100% | 21% | 20%: missed |
| p99 over TCP | No run finished | 31x | 3x: missed |
| A device fails | The rack stops | No loss, and 0.45 s. Under the whole load, healthy nodes are fenced (S15) | 2 s: met on an idle rack |
| Growth | The rack stops | No failed call | Met |

## Cut

- Several devices on `native`, a returning device's pages (S10), and `resize --pool-size` on several devices.
- Lazy starts from the tables of eStargz and zstd:chunked layers (I15).
- One message for a node's concurrent TCP requests. [Separate machines](where-the-time-goes.md) showed that the number of rounds is the largest gap.
- `src/` has about 116,000 lines, against a goal of 82,000.

## Tried, and failed

- [One executor](one-executor.md) made puts cheaper and closed the stray stores, but caps a pool at about 7M puts/s, where nodes once wrote 15M/s in parallel.
- [Prefetches and non-temporal stores](tundra-load.md#tried-for-single-puts-and-not-kept) did not raise the rate of single puts, and scheduling groups did not lower the p99.
- More devices gave [fewer lookups on separate machines](devices-on-separate-machines.md), unless their links were capped: each batch goes to all of them.
- [More workers, deeper read-ahead and no pacer](where-the-time-goes.md#tried) did not speed up a start over a real network.

## The check

These are all runs after the last features, on one virtual machine of 32 cores. Simulators ran beside them at idle priority. Unless stated, the commit is `c6995973`. Three source
changes followed: the [evaluation of a trace's sample](start-traces.md), [two lines of the pool's clock](../bugs/seeds-of-the-0.3.0-check.md), and [one of a device's stop](../bugs/device-missed-its-stop.md).
[Upgrades and the package](release-0.3.0-upgrade-check.md) and [power loss on separate machines](devices-on-separate-machines.md) have their own entries.

| `rackpool torture`, every fault | Seed | Fences | Slowest fence and rollback, ms | Result |
|---|---|---|---|---|
| `file`, 32 nodes | 234943180 | 89 | 1,225, 1,229 | Passed |
| `native`, 32 | 397895528 | 77 | 1,256, 1,259 | Passed |
| `tcp`, 32 | 2896391888 | 103 | 1,571, 1,581 | Passed |
| `file`, 32, four devices | 2926011389 | 128 | 1,827, 1,831 | Passed |
| `tcp`, 32, four devices | 2783607359 | 123 | 1,500, 1,537 | Passed |
| `file`, 1,000 | 2124391598 | 1,658 | 1,712, 1,714 | Passed |
| `native`, 1,000 | 1693543377 | 1,423 | 1,632, 1,651 | Passed |
| `tcp`, 1,000 | 2856409887 | 2,383 | 1,553, 1,557 | Passed |
| `file`, 1,000, four devices | 3275583245 | 288 | 1,907, 2,592 | **Failed:** 73 false fences, 28 late rollbacks, 177 liveness violations |
| `tcp`, 1,000, four devices | 1833756629 | 319 | 1,542, 2,148 | **Failed:** 845 false fences, 8 late rollbacks, a blocked audit |
| `file`, 1,000, eight devices, only device faults, a fifth of the load | 3914144038 | 0 | | Passed, with 8 faults |

The two failures are S9. No check of an answer failed in them, but their final audits did not run. A pool that is nearly full ran only with 32 nodes.

| Other check | Result |
|---|---|
| A model-written history checker: 32 nodes, five configurations, each also 84 to 92% full; 77M operations | No wrong answer. Nine of ten passed |
| That checker during 11 additions and drains of devices over TCP | Passed, with its limit of 500 ms. On a loaded machine, three earlier runs had exceeded it, by up to 265 ms |
| Three tenants' containers through containerd and `run`, under faults, in 16 configurations | No wrong byte or foreign image. Thirteen passed |
| 200,000 seeds from 20000000, in each simulator | Six failures of one product bug, now fixed; none in the native one |
| 200,000 seeds from 21000000, in each simulator, after the change of the clock | No failure |
| 80,000 seeds with several devices | Two failures of S13, and one false report |
| The reproductions of earlier bugs, and the `kubelet` stage, at `1f1f5a04` | 126 of 126 that apply; 23 of 23 |

- The failed history had one "healthy node fenced". That node opened an injected stuck section 1.6 s after the injector's record had ended, and was rightly fenced. With that
  corrected, the checker accepts the same history. Three of its writes waited 11 to 16 s in the full pool beside device faults, which was not diagnosed.
- Of the three container runs, containerd 1.6 truncated the log of one, a container was still reading correctly at the harness's timeout in another, and the third is I18.
  One earlier start exceeded that timeout without output, and is unexplained.

Before those runs, the independent checks had found two wrong answers, which are fixed: [a scan missed a renewed key](../bugs/scan-missed-a-renewed-key.md), and
[`WATCH` missed a past expiry and a change of tenant](../bugs/watch-missed-a-short-lived-key.md).

## Why F22 stays open

Values expire early after the timekeeper's uptime has stopped. Two changes were considered, and neither built, because neither closes it:

| Option | What would remain |
|---|---|
| A value expires only once the published word reaches its time | The next timekeeper continues from its own lower bound, so the time jumps by the lag |
| A node discards a lower bound that a measurement contradicts | It observes every 100 ms, so it misses shorter lags, and values expire early until it has noticed |

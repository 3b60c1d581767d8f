# The start benchmark

## Problem

The headline figure timed `PageReader`, which no container calls. The container benchmarks started
Python, which reads 13 MB. A container that read 384 MB through the FUSE tree took 8.0x the time of cached
local files (7.6x to 8.5x in three runs), and nothing showed it.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a start end? | The container prints the monotonic clock after its last read | The command's exit adds runc's teardown to both sides, which lowers the ratio |
| What does the limit include? | runc with the same settings, on a new overlay whose mount is not timed | One long-lived overlay has cached entries that no new container has |
| How are the bytes checked? | A digest of all of them must equal that of the same reads on local files | |
| How do 32 nodes supply hundreds of first starts? | Each node removes the image after its start. A start counts only if the node then served its working set | Trusting `remove`: with the FUSE tree, only 25 of 145 starts passed that check |
| When does the limit run under load? | In a phase of its own, beside the same index load | At the same time as the rack. The untuned EROFS mounts saturated the cores, the limit's p99 rose to 3.8 s, and a p99 of 7.4 s looked like 1.97x |
| What does the second image read? | The first image's ranges that lie in shared layers | Subtracting the bytes of its own layers, which is an estimate and not a measurement |

## The virtual machine's memory

The first result for processor time was 12x the limit. Two thirds of it was the host allocating pages
that the guest had never used. The limit allocates no page cache, so only RackPool paid. A machine that
has run for a while has no such pages, so `--touch-memory` uses them once beforehand.

## Checking the EROFS generator

500 random layers, with directories, link targets and attributes that end within two bytes of a block
boundary, passed `fsck.erofs` and read back through a real mount.

## The first full result

At a79cfd0 the p99 under load was 3.53x, 5.37x and 7.38x the limit in three runs of 20 s. One run of 9 s
during tuning had given 2.7x. A first start on an idle rack was 1.73x on 15 nodes that had never served an
image, against 1.27x during tuning, which reused two nodes. The difference was not profiled. The likely cause
is what a node does only once: opening its store, mounting FUSE and starting its helper processes.

Under load the median is already 3x the limit. A start costs 1.27 processor seconds, so 11.1 starts/s take
14 of the 32 cores, beside the index load and the removal of each image.

## 6075d56 against 6b03c80

The two commits ran alternately, three times each, on one new virtual machine with 32 cores, both under the
harness of 6b03c80. The first run of 6075d56 also touched 80 GiB of memory and built the images. No run was
repeated or omitted. Each load lasted 30 s with the same arrival times, and all of its 333 starts counted.

| Commit | Run | Median | p99 | Local median | Local p99 | Ratio of p99 | M lookups/s | Starts that survived their node's fault | Steal time |
|---|---|---|---|---|---|---|---|---|---|
| 6075d56 | 1 | 1.11 s | 4.34 s | 256 ms | 354 ms | 12.26x | 16.0 | 3 of 5 | 24.77 s |
| 6075d56 | 2 | 743 ms | 1.60 s | 254 ms | 393 ms | 4.06x | 19.0 | 3 of 4 | 3.09 s |
| 6075d56 | 3 | 791 ms | 1.21 s | 255 ms | 377 ms | 3.22x | 18.1 | 4 of 4 | 6.49 s |
| 6b03c80 | 1 | 1.01 s | 1.57 s | 277 ms | 364 ms | 4.32x | 18.2 | 3 of 4 | 29.03 s |
| 6b03c80 | 2 | 495 ms | 749 ms | 231 ms | 311 ms | 2.41x | 19.5 | 4 of 4 | 670 ms |
| 6b03c80 | 3 | 1.19 s | 2.15 s | 262 ms | 347 ms | 6.18x | 14.3 | 3 of 3 | 80.52 s |
| 6b03c80, native | 1 | 1.17 s | 2.49 s | 302 ms | 504 ms | 4.94x | 8.3 | 3 of 4 | 57.05 s |
| 6b03c80, native | 2 | 486 ms | 820 ms | 238 ms | 344 ms | 2.38x | 13.2 | 4 of 4 | 1.15 s |
| 6b03c80, native | 3 | 778 ms | 1.58 s | 256 ms | 329 ms | 4.79x | 10.6 | 2 of 3 | 36.57 s |

These runs show no gain under load: the median ratio is 4.06x at 6075d56 and 4.32x at 6b03c80, and the ranges
overlap. On both back ends the p99 of 6b03c80 rises with the steal time, and it misses 2x even in the runs with
almost none. Whether the host's other guests or the load itself caused the steal time was not determined. On the
native back end the index load reached only 8.3M to 13.2M of the 20M lookups/s offered, which was not profiled.

On an idle rack both starts are faster in every run. Each time is the median over 31 nodes.

| Commit | Run | First start | Local | Ratio | Second start | Local | Ratio |
|---|---|---|---|---|---|---|---|
| 6075d56 | 1 | 387 ms | 216 ms | 1.80x | 289 ms | 217 ms | 1.33x |
| 6075d56 | 2 | 353 ms | 198 ms | 1.78x | 252 ms | 196 ms | 1.29x |
| 6075d56 | 3 | 370 ms | 210 ms | 1.76x | 281 ms | 219 ms | 1.28x |
| 6b03c80 | 1 | 279 ms | 215 ms | 1.30x | 235 ms | 209 ms | 1.12x |
| 6b03c80 | 2 | 242 ms | 187 ms | 1.29x | 212 ms | 192 ms | 1.10x |
| 6b03c80 | 3 | 283 ms | 222 ms | 1.27x | 243 ms | 210 ms | 1.15x |

The scenarios `containerd` and `processor` ran once, after run 1 of 6b03c80, `unusual` after run 2, and
`unrecorded` and `memory` after run 3. [All results](../../bench/results/README.md) has their figures. Three are
worse than those of a79cfd0, which come from another virtual machine:

| What | a79cfd0 | 6b03c80 |
|---|---|---|
| Processor time of a first start | 1.27 s, 5.19x | 1.43 s, 6.47x |
| The rack's first start of a resident image | 822 ms, 3.85x | 927 ms, 4.00x |
| containerd's pull, without the start | 63 ms | 95 ms |

All three followed loads with much steal time, and their own was not recorded. Processor time is all time
that is not idle, so it includes steal time.

The target for a first start was 1.25x at a79cfd0 and is now 1.3x. The measured 1.29x meets only the latter.

## 6075d56 against cb3e086

The two commits ran alternately, three times each, on one new virtual machine with 32 cores (AMD EPYC, family 25)
and Linux 6.18.44, both under the harness of cb3e086. The first run of 6075d56 also touched 80 GiB of memory and
built the images. No run was repeated or omitted, none failed, and every offered start counted.

`--runs 1` always draws the arrivals of seed 0, whose largest burst has 11 starts in half a second. Here a wrapper
gave the three runs the seeds 0, 1 and 2, as `--runs 3` does. Their largest bursts have 11, 15 and 13.

| Commit | Seed | Starts | Median | p99 | Local median | Local p99 | Ratio of p99 | M lookups/s | Starts that survived their node's fault | Steal time |
|---|---|---|---|---|---|---|---|---|---|---|
| 6075d56 | 0 | 333 | 816 ms | 1.96 s | 242 ms | 322 ms | 6.09x | 18.0 | 4 of 4 | 54.43 s |
| 6075d56 | 1 | 320 | 5.53 s | 14.79 s | 322 ms | 452 ms | 32.73x | 13.1 | 2 of 3 | 235.32 s |
| 6075d56 | 2 | 333 | 695 ms | 1.06 s | 230 ms | 307 ms | 3.44x | 18.8 | 4 of 4 | 19.81 s |
| cb3e086 | 0 | 333 | 447 ms | 711 ms | 235 ms | 310 ms | 2.30x | 19.8 | 3 of 4 | 12.82 s |
| cb3e086 | 1 | 320 | 602 ms | 1.09 s | 255 ms | 350 ms | 3.12x | 19.1 | 2 of 3 | 52.24 s |
| cb3e086 | 2 | 333 | 393 ms | 626 ms | 226 ms | 315 ms | 1.99x | 20.0 | 4 of 4 | 3.47 s |
| cb3e086, native | 0 | 333 | 496 ms | 731 ms | 232 ms | 317 ms | 2.30x | 15.1 | 4 of 4 | 35.17 s |
| cb3e086, native | 1 | 320 | 444 ms | 824 ms | 241 ms | 420 ms | 1.96x | 15.5 | 4 of 4 | 2.79 s |
| cb3e086, native | 2 | 333 | 414 ms | 659 ms | 237 ms | 305 ms | 2.16x | 16.2 | 3 of 4 | 2.14 s |
| cb3e086, TCP | 0 | 333 | 20.72 s | 45.88 s | 259 ms | 337 ms | 136.18x | 0.4 | 2 of 3 | 8.66 s |

The median ratio fell from 6.09x to 2.30x, and is 2.16x on the native back end. Both miss 2x. The ranges of the
two commits do not overlap, but 6075d56 had over four times the steal time in every pair, so 6.09x probably
overstates it: the previous comparison gave 4.06x. At a similar steal time, with different seeds, the ratios are
6.09x against 3.12x and 3.44x against 2.30x. Whether the host's other guests or the load itself causes the steal
time is still not determined.

The native back end served only 15.1M to 16.2M of the 20M lookups/s offered, and its 1.96x comes from a high
local p99. Over TCP the rack completes fewer starts than arrive, so the p99 grows with the load's duration. The
36.15x of a79cfd0 came from a load of 8 s instead of 30 s, and is not comparable.

The other scenarios ran on cb3e086 alone, after the loads of each run. Each cell has RackPool's figure and its
ratio to the peer. Their steal time covers the whole scenario, with its setup.

| Scenario | What | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|---|
| `first` | First start | 277 ms, 1.40x | 286 ms, 1.30x | 256 ms, 1.33x | 1.3x: missed |
| | Second start | 248 ms, 1.18x | 245 ms, 1.14x | 216 ms, 1.08x | 1.1x: missed |
| | Steal time | 0.51 s | 0.25 s | 0.11 s | |
| `processor` | Processor time | 925 ms, 4.00x | 959 ms, 4.27x | 956 ms, 4.10x | 3.5x: missed |
| | Steal time | 1.27 s | 0.44 s | 0.28 s | |
| `unrecorded` | The rack's first start | 753 ms, 3.82x | 816 ms, 3.60x | 819 ms, 3.95x | 3x: missed |
| | A new version | 304 ms, 1.26x | 311 ms, 1.26x | 285 ms, 1.35x | 1.5x: met |
| | Steal time | 0.12 s | 0.12 s | 0.80 s | |
| `memory` | First image | 552 MB, 1.44x | 552 MB, 1.44x | 551 MB, 1.43x | 1.3x: missed |
| | Second image | 71 MB, 13% | 71 MB, 13% | 71 MB, 13% | 15%: met |
| | Steal time | 0.14 s | 2.24 s | 0.43 s | |
| `containerd` | Pull and first start | 378 ms, 1.50x | 376 ms, 1.48x | 383 ms, 1.37x | 1.35x: missed |
| | Second start | 271 ms, 1.10x | 251 ms, 1.02x | 271 ms, 0.98x | 1.1x: met |
| | Pull; pull on overlayfs | 78 ms; 60.07 s | 82 ms; 62.40 s | 85 ms; 68.62 s | |
| | Steal time | 0.21 s | 0.72 s | 1.97 s | |
| `unusual` | After an init container | 241 ms, 0.96x | 237 ms, 0.93x | 233 ms, 0.85x | 1.3x: met |
| | Its bytes | 470 MB, 1.01x | 470 MB, 1.01x | 470 MB, 1.01x | 1.3x: met |
| | After a scan | 240 ms, 0.96x | 250 ms, 0.98x | 278 ms, 1.01x | 1.3x: met |
| | Its bytes | 507 MB, 1.09x | 508 MB, 1.10x | 508 MB, 1.10x | 1.3x: met |
| | Beside a large replay | 283 ms, 1.13x | 317 ms, 1.24x | 284 ms, 1.03x | 1.3x: met |
| | Steal time | 2.92 s | 0.94 s | 4.37 s | |

`unrecorded` times one start of each kind, so it got a fourth run: 726 ms, 3.51x, and 297 ms, 1.47x, with 0.05 s
of steal time. Its published ratios, 3.79x and 1.33x, divide the medians of the four, as `--runs 4` does.

Three figures are worse than those of 6b03c80, which come from another virtual machine: the first start (1.33x
against 1.29x), the second start (1.14x against 1.12x, with overlapping ranges) and the node's memory (552 MB
against 536 MB). The likely cause of the first and the last is the copy for the
[metadata device](start-processor-time.md), which was not measured by itself here.

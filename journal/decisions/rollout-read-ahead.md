# The misses of a rollout

## Problem

The 32 nodes of a rollout have no trace. On [separate machines](where-the-time-goes.md) each made the same 6,000 misses in sequence.
With [one round for a miss, and its neighbours](misses.md), 3,000 remained, at 10 ms each. Two thirds of them were small files.

## Options

| Option | Verdict |
|---|---|
| Follow a trace that another node is still recording | Not built. The nodes begin within 0.2 s, so the fastest one's misses remain. The median node took 55 s and the last 74 s, so it could gain about a quarter. A later node already replays what has been stored |
| Let the nodes divide the work | Impossible: only the program knows its next read |
| Read the whole image ahead | Computed: 32 times 5.7 GB take 18.6 s at 9.8 GB/s, and fill each node's memory |
| Read small files into the kernel's cache | It hides the container's reads, so the start would record a trace without them. It also opens 100,000 files |
| Load the pages with the most files for each byte into the node's own buffer | **Chosen.** Every read still reaches the node, so the trace stays exact |

The benchmark's image of 5.7 GB has 116,574 files below 256 KiB:

| Files up to | Share of those files | MiB |
|---|---|---|
| 1 KiB | 28% | 17 |
| 4 KiB | 67% | 106 |
| 16 KiB | 86% | 287 |
| 64 KiB | 96% | 632 |

## The rule

The load begins after 48 misses of small files, without a pause of 10 s. Each such miss, and from then on each small file that is read,
pays for half the bytes that the link transfers in one round trip. So a slow link with a short round trip loads next to nothing, and a useless
load adds at most half to the time of those round trips. The load pauses when the program reads no small file for 0.5 s. It ends at 304 MiB,
or 1/16 of the available memory. It fetches nothing from a registry, and its lookups do not count as uses.

A traced start needs a quarter as many misses as its trace has ranges. Its differing tenth has only 250 small files, and the load would add
up to 75% to its bytes. On a network whose misses take 10 ms, a lower threshold might pay; that was not measured.

## Gain

Starts without a trace of `bench/starts/delayed_starts.py`, whose image has 1.4 GB, with four TCP devices and 2 ms of delay, on five cores
of a shared machine. The two builds alternated.

| Bulk load | Start, s | Misses with a round trip | Predicted MB | Load |
|---|---|---|---|---|
| Without | 11.3, 11.4, 14.3 | 2,919, 2,737, 2,919 | 588, 577, 582 | 244, 114, 205 |
| With | 7.8, 9.1, 8.6 | 1,826, 1,735, 1,767 | 725, 729, 731 | 193, 122, 192 |

Both builds had the first estimator of the link's bytes, which ended at 1 MiB. No rollout on several machines is part of these figures.

Most remaining round trips are probably those of the 450 mapped ranges of large files.

## Limits

- A miss in a layer that several trees share counts for the layer's first tree, whose small files are then loaded.
- An image that a start index is still filling gets no bulk load.

# The default segment size, and values of 1 MiB

## Problem

A value of 1 MiB takes a block of 1 MiB + 64 KiB, and a block lies in one segment. A pool with less than 256 MiB for each
node, or less than 512 MiB in all, had segments of 2 MiB. Such values were then refused at 49% fill. The error named the
tenant's quota of 93%, which is charged for the tails.

## Options

| Segment | Such blocks in it | Their share of it | Million puts/s at 85% fill, in three alternating runs |
|---|---|---|---|
| 2 MiB | 1 | 53% | 1.66, 1.69, 1.84 |
| 4 MiB | 3 | 80% | 1.84, 1.59, 1.72 |
| 8 MiB | 7 | 93% | 1.16, 1.38, 1.36 |

The rates are those of `scale_scenario publish --nodes 8 --pool-size 1GiB --fill 85 --seconds 2`, with 64-byte values, on a
32-core machine with a load average near 40. With 4 MiB, cleaners moved 5.5 bytes for each byte written, against 4.5 with
2 MiB. With 4 nodes in 512 MiB, 8 MiB gave 0.87, 0.88 and 0.91 against 1.15, 1.35 and 1.32.

A block that spans two segments would waste nothing. But a slot, a seal, a walk and a grace period each cover one segment,
so it was not built.

Small pools, with segments of 2 and of 4 MiB. The fill is that at which `put` first refuses 1 MiB. The other columns are
medians of three alternating runs of `publish --fill 70`, on a busy machine.

| Pool, nodes | Fill | Million puts/s | Bytes moved for each byte written |
|---|---|---|---|
| 16 MiB, 2 | 38%, 38% | | |
| 64 MiB, 4 | 45%, 66% | 0.69, 0.50 | 2.0, 1.7 |
| 128 MiB, 4 | 46%, 68% | | |
| 256 MiB, 8 | 46%, 69% | 2.24, 1.96 | 1.8, 2.2 |

## Decision

Segments have at least 4 MiB if that leaves 32 in all and 8 for each node, as the default 1 GiB does for 32 nodes. A smaller
pool keeps 2 MiB, because each node keeps up to three segments open and all its writes would be slower. Two values of 1 MiB
and their headers exceed 2 MiB, so no placement helps such a pool. Smaller values still fill the tails.

A refusal names the segment size when the tails that are too short for the block exceed the segments without values. In
that case a higher quota would gain less than a larger segment.

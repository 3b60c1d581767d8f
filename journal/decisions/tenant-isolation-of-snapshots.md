# Tenants' snapshots do not delay each other

**Problem.** A batch proves that it has missed no erase and no atomic publish by counts that all tenants shared. Another tenant's writes could
therefore starve it, and its only remedy stopped those writes in the whole rack: [for 28.8 of 30 s](../bugs/snapshot-delayed-other-tenants.md).

**Decision.** Each erase and each commit also raises a count of its tenant (`src/core/index/overwrite_stripes.h`). A tenant has five such counts,
one for each bit of its signature in the reservation word. A writer may raise any one, and a reader checks all five. That freedom is always safe, so
a writer that sees another tenant's reservation or pause picks a count outside it, and does not wait. Without a reservation, one other tenant
in eight shares the erase count that a reader checks, and costs it the passes up to its reservation. One tenant in 2,002 has the same signature,
and still waits. So may more while the pauses of several tenants overlap, since the pause word then has their union.
Later fixes added [more reservations](../bugs/snapshots-of-other-tenants-fail-mget.md) and [groups of pause words and counts](../bugs/overlapping-pauses-stop-other-tenants.md).

| Option | Why not |
|---|---|
| Apply the tenant filter to the reservation, and change nothing else | Other tenants' erases then starve the snapshot |
| One fixed count for each tenant | Tenants that share it must still wait for each other: one in 56 |
| Select the stripe by tenant instead of by key | Each erase of a tenant would fail all its snapshots with an absent key |
| Erases of expired values raise no stripe | A value that is put and expires between two passes is missed |
| Take the new counts from the 184 key stripes | Built first. A rack that is being upgraded would give wrong snapshots in both releases |
| **New counts in unused words of the root extension** | Chosen. No format changes, and the first reader raises them from zero as after a loss |

A node of 0.3.0 raises no tenant's count. It adds 1 to a key stripe or to the commit count, where a newer one adds 2^24, so readers tell the two
apart and then assume any tenant. Older readers see only that the count has changed. The reservation and pause words keep their encodings.

## Cost

In the simulator, with round trips of 0.1 ms and snapshots of 4,096 keys, the reader's own tenant waits for up to 54 ms, and another tenant's
writes take at most 5.5 ms, without a wait.

The rest is from three cores of a machine with a load average of 50 to 135, so only ratios within a row mean anything.

| `MGET` of 30,000 keys | Without expiry | Times to live of 1 to 61 s |
|---|---|---|
| One device, median and maximum of 69 | 60 and 84 ms | 73 and 100 ms |
| Three devices, median and maximum of 9 | 678 and 755 ms | 777 and 1,079 ms |

`redis-benchmark` with 16 connections at a pipeline depth of 16 on 10,000 keys, alternating, in thousands of commands a second. The changed
build also has [the commit deadlines](../bugs/batched-commands-outlived-their-checks.md).

| Command | One device, 0.3.0 | One device, changed | Three devices, 0.3.0 | Three devices, changed |
|---|---|---|---|---|
| `SET` | 55, 95 | 72, 101 | 4 | 4 |
| `SET` with `EX` | 45, 68 | 63, 88 | 4 | 4 |
| `GET` | 176, 219 | 199, 183 | 33 | 39 |
| `GET` of absent keys | 194, 206 | 219, 210 | 56 | 39 |
| `INCR` | 29, 66 | 22, 35 | | |

Runs of one build differ by up to a factor of two. Only the absent keys on three devices have an expected cause: the load of the stripes.
`INCR` was slower in both runs, and reads the clock five times more; that needs a quiet machine. These runs preceded the executor's clock.

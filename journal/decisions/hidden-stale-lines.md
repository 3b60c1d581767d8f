# Stale lines that a checksum hid

## Problem

A build without the invalidation of page ranges passed `replay` with no violation. A stale page fails its
checksum, and the page cache then erased it and loaded it again without a trace. A write did the same to a
value whose header it could not verify. The cache size hid more: without lookup invalidation, a replay had
1,009 violations with the default 1 MiB cache and 1,361,354 with 256 MiB.

## Reporting

Every mismatch goes through one `DamageReporter`. It becomes a counter, a node event, a metric, an alert and at
most one log line a second. A detached port reads all-ones, so the reporter first checks the attachment;
otherwise every fence would look like damage.

`replay` injects no damage, so any mismatch fails it. `torture` does, and has to tell the two apart:

| Rule | Verdict |
|---|---|
| Allow mismatches once any wild store was issued | Too weak: a default run issues its first within seconds |
| Attribute by the object's writer | Impossible: the writer is in the header, which is what is damaged |
| **Record each wild store's offset, and require one inside the reported range** | Chosen for pages and metadata |

A cleaner moves a damaged value with its damage, so its range changes. A value's mismatch therefore only needs
some earlier wild store. Each `corrupt` that reaches a client is still attributed exactly, by its key's history.
Recorded offsets never expire, so the range rule weakens in long runs. The tests therefore also run without wild
stores, where any mismatch fails.

## Showing it on the real back ends

The simulator's library cannot run on real threads, and a third build of the core would add about 80 files to
each CI run. `rackpool_mutant` recompiles only `src/index`, and links those objects ahead of the ordinary library.
The first run of its replay test counted these violations in 1.6 s:

| Defect | Violations |
|---|---|
| None | 0 |
| No page invalidation | 136 |
| No lookup invalidation | 38,688 |
| No barrier | 36,265 |

- In fast mode on the mapped file, a flush wrote back at once, so a missing barrier had no effect there. The latest
  flush now waits for the barrier, and the replay test uses the default mode.
- The run without the barrier took 64 s instead of 4 s. Its nodes were fenced during the last phase, which then
  waited for its whole timeout. That phase now ends at its first violation.

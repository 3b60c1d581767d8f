# Migrating to format 4 in place

**Problem.** Format 4 changes the size of the switch state and of the control words, so the segments move, and an
object's header check covers its address. [The conversion of format 2](pool-migration.md) read old files through the
current layout code, which forced every later format to keep the old positions: lock names and pin replicas lived in
padding, and released pools never got them. It also copied the file whenever segments had to move, which a DAX device
and a pool that fills its tmpfs cannot do.

| Option | Verdict |
|---|---|
| Copy to a new file and rename it | Needs twice the space, and does not exist for a device. Keeping it for files would leave the device's path tested only in virtual machines |
| Keep the segments where they are, and give the lowest ones to the control words | Segments are aligned to their size in an address space that starts at any multiple of 2 MiB, so the new boundaries need not coincide with the old. It also frees nothing in a pool whose cleaner is stuck |
| Move through a redo buffer | General, but writes every byte twice |
| Export to the host's disk, format and import | Needs a disk as large as the pool, and loses versions and pages |
| **Pack the objects downwards from the end, with a journal of the index** | Chosen |

The first three were judged on paper.

**Design.** The journal holds 16 bytes for each index entry, and copies of the released segments that reach into or
beyond the last new one. With those out of the way, step `k` reads the `k`-th released segment from the end and writes
only to the last `k` + 1 new ones, which lie above it. So each step can be repeated, and costs one write of its live
bytes and two synchronisations. One word of the header switches from the released version to the migration's id, and
later to version 4.

Every slot keeps its position, because inserting the keys again could fail in a full index and would lose the evidence
of damaged slots. The new segments are handed to the first node's index audit, as after a restore. The migration
therefore knows nothing of segment words or quota counts, and stayed unchanged while those were redesigned.

**A device.** Several hosts may start at once, so one is elected with Lamport's fast path, in four lines that no format
uses. A silent host proves nothing, so the migration needs the released host table to record the end of every pool
process, node and pin. A device that the pool fills gets fewer segments, and its journal goes to the host's disk.

**What it does not do.** It keeps no pool of an overcommitted sparse file: format 4 is fully allocated, so that fails
with the missing size. It holds the new index and 24 bytes for each entry in memory.

**Tests.** `MigrationKillTest` kills it before each write, and `MigrationPowerLossTest` drops unsynchronised pages at
each synchronisation. A file of a fixed size stands for a device. The fixtures come from all four released commits.

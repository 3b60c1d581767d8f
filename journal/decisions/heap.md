# The heap: slabs, evacuation and waiting

This was the heap up to commit `6974bd1`. [segments.md](segments.md) says why a log replaced it.

## Slabs or a log

A log (append, then clean) would expose only one open segment to wild stores and needs no size
classes. At the required 85% fill its cleaner copies about five bytes for each one written, which
rules out 20M publishes a second. Values therefore use slabs. Pages and adopted segments are never
reused block by block, so they share a simpler form: a sorted list of blocks, freed when empty.
Recovery thus never has to reconstruct a dead node's slabs.

Size classes have 16 steps per doubling, not 8: a 64 KiB page with its header would otherwise waste
12.5%, above the 10% target.

## One reclaimer, no generations

The first design gave each block a generation, so that several threads could retire concurrently.
With one reclaimer thread per node, a record that it saw published cannot change under it, and the
generation is unnecessary. At 20M frees/s that thread takes about 15% of the profile. A single node
that frees more than a few million blocks a second would need more.

A hint can arrive between the commit and the owner's "published" mark. Deferring such hints needs a
timeout, since garbage hints may name long-lived drafts. Instead the hint sets a bit in the draft's
record, and the publisher's exchange sees it and queues the hint again.

## When evacuation stops

Unused bytes may be remnants that no block fits in (one 1 MiB value in a 2 MiB segment), and then
evacuation would copy for ever.

- First attempt: stop after 16 evacuations in a row that each claimed a segment. **Wrong**: when a
  writer fills the rest of each destination, every useful evacuation claims one. A pool of adopted,
  half-empty segments refused at 60% full.
- Now: a segment qualifies only if 1/16 of it has been freed since its peak. Remnants were never in
  use, so they do not count. The same test fills more than 85%.

## More nodes than segments

Each writing node holds a partly filled segment. Smaller segments would need blocks that span
segments for 1 MiB values, and contiguous runs do not survive fragmentation. Instead an idle node
gives up a sparse segment under pressure, and the ticking node adopts and merges it with the recovery
and evacuation code that exists anyway. 20 nodes can each store a value in a pool of 8 segments.

## How long an allocation waits

- A fixed wait is wrong both ways: 2 s per refusal on a full pool, or refusals during a pause. The wait
  now lasts while the grace period is stalled or some node reports progress.
- The first cap was one lease. Under overlapping failures torture saw 45 to 886 refusals a run at 32
  nodes, and 3% of all updates at 1,000, with values below 8% of the pool: page loads took each
  segment that eviction freed. A value that waits for eviction now has priority over pages and waits
  up to five leases; the next run at 32 nodes had no refusal.
- That longer wait let the simulator (seed 3747) expose a defect that the short one had hidden as an
  ordinary refusal. A page segment marked between its claim and its arrival in the heap was never
  evicted, yet every node counted it as about to be free. Owners now reread their marks while any
  node waits.
- On a machine with a load average above 100, the fill tests were refused at 69% and 73%. The wait
  had counted wall time while the waiter, or the reclaimer of the node with the sparse segments, had
  no processor. It now counts passes of the reclaimer, and an agent whose reclaimer has not answered
  the pressure reports progress on its behalf.

## Drafts

A draft is staged in private memory and stored at publish. Storing through at unaligned offsets would
need read-modify-write of lines and a second pass for the checksums, and an abandoned draft would
leave dirty lines. The cost is one copy, which `put` avoids.

## A thousand waiting nodes over TCP

With 1,000 nodes and one pool process on one machine, a pool full of pages made puts block for 20 to
30 s: every waiter retried twice a tick at about ten round trips each, and starved the eviction. A
waiter now idles 16 times as long as its attempt took, and only keeps the pressure signal alive
meanwhile. On the mapped file an attempt takes microseconds, so nothing changes there.

## Adopted values and the fault box

Evacuation first moved adopted objects into the adopter's ordinary slabs. Torture then saw a healthy
node's value become corrupt: the node had given up a sparse segment, the ticking node had merged it into
a writable segment, and issued wild stores 450 ms later. Excusing that in the checker was tried, and
withdrawn: it is damage that spreads. Adopted objects now go to a segment of their own, which is sealed
and read back before the first compare-exchange. The price is that the adopter's own writes cannot use
the rest of that segment.

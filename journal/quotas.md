# Tenant quotas without a counter

## Problem

One tenant must not fill the pool or the index against the others, with no hot counter, and the
figure must survive any crash.

## Bytes

| Option | Why not |
|---|---|
| Striped counters in the control region | They drift when a node dies between a commit and its batched update |
| One tenant per segment, counted from the permission labels | Exact, but strands a segment per node and tenant: 64 GB for 1,000 tenants |
| Charge a segment to the tenant that caused its claim | Stays charged after that tenant has erased everything |
| Sample index slots | A few large values among many small ones are never sampled |
| **Each owner samples its own bytes** | Chosen |

An owner picks 256 random positions in its segments, reads those objects' tenants, and writes the 16
largest shares to its record. The claim of a segment multiplies them with the exact segment counts.
Nothing is added to a publish, adopted objects are covered, and a share is rebuilt from the truth each
time. With a 25% quota on 64 segments and two nodes, three tenants each got 25% within the test's 10
points. The footprint counts segments, not bytes, so a tenant with badly packing values cannot crowd
out the others either.

The default of 93% leaves 4.5% for the other tenants after the page reserve, and still lets one
tenant reach the 85% fill target.

## Slots

A count of keys would include replaced blocks whose hints are in flight, and falsely refuse inserts
under a high update rate. The rule is local instead: the last slot of a bucket is refused to a tenant
that holds most of the two buckets. It is exact and stateless, and reads headers only in that rare
case. One tenant then has 7 of 8 slots, so the index is sized for 4 keys a bucket (16 bytes a key)
instead of 4.8 (13 bytes). It guarantees the others room, but no fixed share.

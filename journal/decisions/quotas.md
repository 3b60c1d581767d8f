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

## A share of the index

The local rule failed at a quota of 25%: one tenant saved 1.76M values of 8 bytes in an index for 1M, and the next was
refused after 8,000. With a capacity of 40,000, four tenants in turn got 52,195, 7,635, 52 and 1,045 keys.

| Option | Verdict |
|---|---|
| A cap on a tenant's slots in each pair of buckets | A tenant with one key a bucket on average has three or four in some. A cap of four lets one that ignores refusals take the whole capacity |
| Charge each key a minimum of bytes | At the default of 4 KiB a key, the sample of positions would need an object's size too, and 64-byte values would have 64 times its error |
| **Sample the first 1,024 buckets** | Chosen. The objection to sampling slots concerned bytes, and slots are what is counted here |

A node samples before its first value, and then once in about `quota / (8 x ports)` inserts, chosen by the key's hash so that
threads share no counter. It loads tenants only if all values together reach one quota, and then only for slots that have
changed. A refusal always rests on a sample from the same call, so an erase takes effect at once. That costs a refused call
a read of 64 KiB.

The base is 9/8 of `index_capacity`, so that the default of 93% still lets a single tenant reach the capacity. The rule for a
bucket's last slot is deleted.

# Protecting images without lock words

## Problem

One node protected each open chain: the one that held a load lock named after it. A tenant's quota was 64 more
load locks. With 1,000 tenants that filled the table's 32,768 words, and a full table granted locks that
excluded nobody, so eight nodes downloaded a cold image eight times.

Protection was also absolute. On a 128 MiB pool, after three 48 MiB images had run once, a fourth that started
on three nodes was downloaded 9.05 times: its own pages were the only unprotected ones.

## Who protects a layer

| Option | Verdict |
|---|---|
| A larger table | 10,000 tenants could take 640,000 words, and any size can be exceeded |
| Every node protects what it has open | No rack-wide quota, and 32 times the lookups for a popular image |
| One leader protects everything | 64M lookups every 10 s on one thread for a full 4 TB pool, and it needs every layer table |
| A lease page for each layer | An insert and an erase for each layer in each round |
| **Each node publishes its open layers, and all compute the same assignment** | Chosen. 40 bytes for each layer, and no write while nothing changes |

The first four were rejected on these estimates, not measured. The same mechanism gave `images` and `tenants`
their view of the whole rack, which decided it.

The lists are pages, not values: a value would appear in exports and counts, and a full pool would refuse it. A page
cannot be replaced atomically, so the head alternates between two names, and a reader looks up 0, 1, 0.
A list's name contains the node's incarnation, so a fence removes it from view.

A full lock table now makes a waiter treat the holder of one of its 16 words as the lock's holder. Plain waiting
could hang behind stalled holders of other names.

With 10,000 tenants and 50,000 mounted images on eight nodes (`bench/images/many_tenants.py`, one run on a busy machine), a cold image
is downloaded 1.00 times, `images --all-tenants` takes 2.5 s and `remove` 68 ms. The idle nodes then use 1.35 cores together.

## What outranks what

The order that users expect is: being loaded or read, running, finished, only pulled. The pool cannot see the
second, because a container's repeated reads stay in its kernel's cache.

| Option | Verdict |
|---|---|
| Protect only running images | A new image still counts as a scan, gets a quarter of the pool, and evicts itself before a finished job's reused pages |
| Rank protected segments by the end of their protection | No pair of durations works: a load must outrank a running image, and the job that it starts must stop doing so seconds later |
| **Protection counts as reuse, and the last use decides. A load reports a use now; a running container one 2 s ago** | Chosen |

The case above now downloads the image 1.00 times, whether the three others have exited, are mounted or sleep. The new
ranking and the load's protection were not measured apart; by the table above, neither helps alone.

Every second, a node renews a tenth of each layer's pages. That is the old cost, but it reaches nearly every
segment each second. Before, each new chain renewed every page of every open chain.

## Evicted tables

An origin page shared a segment with its layer's pages and was evicted with them, so the next start downloaded
the whole layer although it read nothing. Now the node's own record counts as the proof for a start, and the
assigned node puts evicted tables and origins back for the others.

A test helper that waited for a pool without any page then took up to 20 s, because the stores kept restoring their
pages. It now waits for the marked segments only.

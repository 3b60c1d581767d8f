# The Redis gateway

## Problem

Every library client is trusted with all tenants, and must run on the node as the pool's owner. Ordinary pods need the index
through a protocol that their language already speaks, with Redis's guarantees, at twice its rate for each core.

## Order within a pipeline

`get_batch` and `put_batch` take effect in no order. A client that pipelines `SET data` and `SET flag` expects that nobody sees the
flag first, on any node.

| Option | Why not |
|---|---|
| One command of each connection for each batch | Correct without a change of the library. But one connection's pipeline then takes a whole put for each `SET`: several round trips over TCP. Not built |
| A run of `SET`s as one `put_atomic` | Five word operations for each key instead of one, and five round trips. Every batch reader of the rack would repeat its passes, and exports would have to follow all writes. Not built |
| Ordered plain compare-exchanges | One that loses a race is overtaken by its successors. Even "superseded" is wrong there: it orders the write before the winner, which may precede the client's previous write |
| **Chained compare-exchanges** | Chosen. The executor skips one unless its predecessor has succeeded. A link may also skip it for no reason, so frames, restarts and shards need no state |

Inserts place their tentative slots first, which nobody sees, and join the chain with their last step. A repeated key expects the word of
its previous write, so `redis-benchmark`'s single key takes one batch too.

No chain spans two shards. At first the whole batch of all connections then took a round trip for each change of shard, in one read section,
which a slow link could have turned into a fence. Waves with one commit of each connection, within the section's budget, raised
`redis-benchmark -P 16` on three devices from 16,000 to 24,000 `SET`s a second, in one run each on a busy machine. A single connection still
needs a round trip for each `SET` there: about 5,000 a second, against 200,000 with one device over TCP.

`GET`s are looked up twice. Keys with an unchanged version were all current between the passes. The first pass also gives the sizes, so
the second copies each value straight into its reply, and no buffer has to be guessed. Comparing only the slot words again would be
cheaper, but lookups take 16% of the time at depth 16, and the system calls 66%.

## Atomicity

`get_batch` sees each atomic publish whole, but can see two single puts in the wrong order: the simulator's `OrderTest` finds that within
100 seeds. `get_snapshot` also compares the other versions between two passes. It ignores atomic versions there, since a stream of `MSET`s
would starve it, and `get_batch` has already validated them. Absent keys have no version, so each erase raises a counter that the snapshot
compares; see [the bug](../bugs/snapshot-missed-a-short-lived-key.md).

An atomic erase publishes a version that has already expired, and erases it afterwards. An empty word in the transaction would have
broken the proof of `BatchValidator` and the exports, which both rely on a new atomic version. If the writer dies in between, the
tombstone stays until a read, a scan or a sweep meets it. A key that a transaction only reads gets a marker with equal old and new words.
Validating it without a marker would order the transaction before its own commit, which other readers could observe.

Every command except plain `GET`, `SET` and single `DEL` runs as an optimistic transaction, so each has one implementation, inside and
outside `MULTI`. A first run without values finds its keys, so commands declare none.

## Tenants

Each tenant has its own event loops. A put may wait for five leases on a full pool, and a transaction for two seconds; in a shared loop
that would need a second path through worker threads. It also makes every batch one tenant's, and leaves fairness to the kernel. A tenant
starts with one loop, because fewer threads form larger batches.

Connections and memory follow one rule: a tenant may hold as much as remains free. Fixed shares would need the number of tenants.

Reading a tenant's tokens for each iteration would add a round trip over TCP. A loop instead trusts them for 250 ms, and `token revoke`
waits that long, which makes a revocation exact.

## Speed

`put_async` is not used: a loop replies only after its batch, so the queue would only add a copy.

The roofline is the kernel's. On the virtual machine of the measurements, with other work running, one `send` on loopback took about
9 us, because it also runs the receiver's TCP stack and wakes it. It was 57% of the gateway's time for `GET` at depth 16, against 6% for
`recv` and 1% for entering the kernel, so io_uring would gain little. Redis pays the same, which bounds the ratio at small depths.

A write also needs the executor, which polls on a core of its own while any node writes. One gateway thread and the executor take turns,
so a quarter of the thread's time is spent waiting. `bench/gateway/benchmark.py` reports rates with and without that core.

Medians of three alternating runs, in millions of commands for each second of processor time, with 48 connections, one gateway thread and
1,000,000 Zipf keys. The machine's 32 cores had a load of about 60, so only the ratios mean much.

| Load | Node | Node and executor | Redis 7.0.15 | Valkey 9.1.0 |
|---|---|---|---|---|
| `GET`, depth 1 | 0.089 | 0.082 | 0.081 | 0.095 |
| `SET`, depth 1 | 0.076 | 0.066 | 0.081 | 0.090 |
| `GET`, depth 16 | 0.96 | 0.90 | 0.52 | 0.84 |
| `SET`, depth 16 | 0.74 | 0.48 | 0.42 | 0.59 |
| `GET`, depth 128 | 3.40 | 3.15 | 0.74 | 1.40 |
| `SET`, depth 128 | 1.50 | 0.88 | 0.65 | 1.09 |

Twice both peers is reached only for `GET` at depth 128. For `SET`, the next gain would be to prepare one group while the executor commits
the previous one, which the library cannot do yet.

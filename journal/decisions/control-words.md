# Control words that survive a stray store

## Problem

One store of 2^40 into `safe_epoch` freed 300 blocks under an open section. The same held for the other
words: a lowered epoch starts a grace period in the past, a raised lease acknowledges for a reader, a lowered
token counter repeats tokens, and a zeroed lock word gives the lock twice.

## Options

All were rejected by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Range checks, such as `safe_epoch <= epoch` | A copy of the epoch passes, and frees the same blocks |
| A 20-bit check in each word, as in a lease | An older value of the same word passes. Tokens need all 64 bits |
| Two copies | Enough for `safe_epoch` and leases, where the lower is always safe. For the epoch and the tokens the higher is safe, but garbage is usually higher. Each rule for telling them apart failed on some pair of stores |
| **Three replicas and their median** | No threshold and no clock. It costs two more atomics per tick and per token, in the same round trip |

## Details that were not obvious

- A node **adopts the lowest** replica of the epoch, and starts a grace period at **the median**. Adopting the median
  is wrong: from (6, 6, 5) a stray store can bring the median back to 5.
- A token is the median plus one. The minimum plus one repeats a token after a store of the previous value.
- Three loads are not atomic, so a healthy counter can read as (5, 5, 9). Only two equal readings in a row prove damage.
- A replica of `safe_epoch` above some node's lease is not always damage, because a joining node's first lease was
  read before its attach. The lease's second word is stored only afterwards, so it gives an exact bound.
- A lock's second record is not a mere copy to compare: the acquirer writes it and then reads all others, so either
  record alone excludes. A first version left a damaged record in place at the unlock. If it still named the live
  holder, the lock was then held for ever; the holder now overwrites it.
- Nodes repair a replica within a tick, so `check` would almost never see one. The pool therefore records the latest
  repair, and `check` reports it for an hour of ticks.
- An epoch whose majority went backwards is no stray store but an older pool. The node that sees it destroys the
  majority, which makes every other node and every later join refuse the pool.

An uncontended lock takes one more round trip than before.

## What remains

A stray store that forges a whole lock word, with the fingerprint of a real name and a live incarnation, blocks that
name until the incarnation ends. It gives no lock twice.

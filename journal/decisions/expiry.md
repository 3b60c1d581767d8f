# Expiry of values

## Problem

Values must expire by one time for the whole pool. None may expire early, also if a host's wall clock jumps; none may be
readable over 1 s late; and once one read has seen a value expire, no later read may see it. Lookups of values that never
expire must not get slower, and readers had never written to the pool.

## When a value counts as expired

| Option | Verdict |
|---|---|
| Each reader compares the expiry with its own estimate of the time | Two nodes disagree for a few milliseconds, so a value comes back |
| Each reader loads the pool's time word after the object | Wrong, which reasoning found before any code: a reader loads version 1, a writer replaces it, the time passes version 1's expiry, and the reader reports a key as absent that never was |
| The same, but before the slot | Correct, but one more ordered load for every lookup, since a reader cannot know in advance that the value expires |
| **Whoever finds an expired value erases it, and then looks again** | Chosen. Expiry is an ordinary erase, so it is linearizable by construction, and atomic publishes and exports need no new rule |

A value without an expiry costs a lookup one flag test. One with an expiry costs each call one clock read, and a round trip
only within about 10 ms of its time.

## The time

[The executor's clock](executor-clock.md) has since replaced the timekeeper.

| Option | Verdict |
|---|---|
| The epoch | Ticks slow down under load and stop in a stall |
| The lowest wall clock of all nodes | In a rack on one host, all of them jump together |
| The executor's clock | Simple with one executor, but a replicated root would have to agree on it, and an idle executor sleeps |
| Any node adds the time since it last saw the word | Never early, but loses a round trip at each step: 0.1% to 5% |
| **A timekeeper publishes its uptime plus a fixed offset** | Chosen |

Each node keeps a lower and an upper bound of its offset. A word that it has loaded is a lower bound. A word that is two
changes later than one that it loaded at uptime t was computed after t, which gives an upper bound without any assumption
about delays. On the timekeeper's own host the offset is known exactly, but it only ever lowers the upper bound, and expiry is
decided by the lower one.

A new timekeeper continues from its lower bound, so that every upper bound stays valid. The first version applied that to
every takeover. A short-lived command would then have lost up to 500 ms each time, because its lower bound is the word that
the previous command left. So a node of the same boot takes the recorded offset, and a node without close bounds measures
the gap with its wall clock, clamped to its bounds.

Writes carry the absolute time, not a duration. With a duration, `INCR` would have to pass on the remaining time, and each
rounding would extend it: a busy counter would never expire.

## Unread values

The timekeeper scans the index at a tenth of a core, and without pauses while it finds many expired values. It then also
counts a backlog, and the other nodes take parts from the same cursor. Between passes it waits for the earliest expiry that
it saw, for a signal from a writer, or for 60 s.

Measured once with 2M keys of 64 bytes on `file`, on a loaded machine:

| Work | Without expiry | With |
|---|---|---|
| A lookup in a batch of 32; alone (three runs) | 82 to 92 ns; 512 to 520 ns | 87 to 105 ns; 577 to 664 ns |
| One node erases 2.09M unread values that expire at once | | 1.5 s |

The index was full before that. Afterwards a scan took 20 ms and a batched miss 53 ns, against 19 ms and 55 ns in the new pool.

An expiry bound for each segment would let the scan skip most values, but costs writers an atomic operation, and the cleaner
would have to carry it. It was not built.

# A stalled recovery undid a saved atomic publish

**Found by** the review of the journal, which reproduced it with hardware watchpoints.

**Symptom.** The recovery thread loaded a dead writer's marker and stalled. Another writer made 2^25 atomic publishes with
the same descriptor, which takes 24 s, so that the same marker was in the slot again. The thread then replaced it with the
dead writer's old word, and the key read as an older value.

**Cause.** A marker has a serial number of 25 bits. Writers and readers handle markers inside a read section, whose stall
gets their node fenced. The rollback and the audit replaced markers outside one. The cleaner's walk and the audit resolved
them outside one, where a wrong result could hide a linked object.

**Fix.**

- All of those now open a section. `load_entry` also loads the slot before the descriptor, so it needs no marker that was
  loaded in the same section.
- A section was not enough: with a `renew_deadline` of up to 120 s, it outlasts 2^25 publishes. A descriptor that has used
  its last serial number now waits for a grace period, in the new state `wrapping`, while writers use other descriptors.
  An older release takes that state for damage and frees the descriptor, so the pool format stays.

Rejected: deriving the serial's high bits from the epoch. That limits the rate of publishes, and makes serial numbers recur
often, which the acknowledgements of exports cannot tolerate.

**Tests.** The simulator's `reuse` checker requires a section for every resolution, replacement and recovery of a marker;
the mutants are `recover_marker_outside_section` and `resolve_marker_outside_section`. `TransactionRace` has
`RecurringMarkerDoesNotResolveToAnOverwrittenWord` and `SerialNumberWrapsOnlyAfterAGracePeriod`.

**Cost.** One more load, in the same round trip, for each marker that a call meets. A node whose recovery thread stalls for
`renew_deadline` within those five round trips is fenced.

**What remains,** by reading. A session compares the 32-bit commit count with that of its previous batch, so a batch that
overlaps a commit goes unconfirmed if exactly a multiple of 2^32 commits lie between the two. An export would miss a commit
if exactly 2^25 - 1 transactions of one descriptor abort in a row between two of its polls.

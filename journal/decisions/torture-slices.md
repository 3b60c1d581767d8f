# Slices hid violations from the register checker

**Found by** the review of the journal, a model-run test.

**Symptom.** Torture accepted two overlapping erases of one value, or two inserts into one absence, if the boundary of a slice
lay between their ends. It also accepted a late read of an inserted value that a concurrent put had replaced.

**Cause.** A decided insert or erase left the matching at the next slice, while the value or absence that it had consumed stayed.

**Fix.** The checker retains each write that is not superseded, and the chain of up to 1,024 overlapping calls before it.

| Wrong histories of 12 calls | Total | Rejected before | Rejected now | Hidden by slices before | Now |
|---|---|---|---|---|---|
| Exact clocks | 7,908 | 7,322 | 7,556 | 236 | 1 |
| Widened calls | 2,254 | 1,806 | 2,010 | 204 | 0 |

That is 89% of the widened ones, against 84% before 362f778 on another sample. No linearizable history was rejected. The first attempt
retained only overlapping calls and hid 37. Retaining current inserts too hid 14. The last one needs a look-back over
consecutive writes, which has no bound.

**Tests.** `RejectsTwoErasesOfOneValueAcrossASliceBoundary` and `SlicesHideFewerThanOneViolationInAThousand`.

**Cost.** One more retained write for an idle key, and at most 1,024 more calls for a busy one.

# A stall of all nodes counted against each lease

**Found by** a model-run comparison of the manual with the code.

**Symptom.** A node that had been silent for 750 ms when all nodes stalled was fenced as soon as they resumed.

**Cause.** Each gap between two ticks counted for up to a quarter of `renew_deadline`.

**Fix.** A tick that is later than the previous rate predicts, by more than any takeover needs, counts as a tick at that rate. A
link that stays slow sets the rate, so only its first gap is a stall.

**Limit.** Each stall is first capped at 250 ms as before, and an age omits at most 250 ms of the sum. So a second stall
within one deadline can still count. Without that bound, a rack that is throttled to a fifth of the time would need 5 s for a fence.

**Test.** `test_stall_of_all_nodes_does_not_count_against_a_lease`.

**Cost.** A fence across a stall, or across a sudden slowdown of the ticks, comes up to 250 ms later than before.

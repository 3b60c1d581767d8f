# A stall of all nodes counted against each lease

**Found by** a model-run comparison of the manual with the code.

**Symptom.** A node that had been silent for 750 ms when all nodes stalled was fenced as soon as they resumed.

**Cause.** Each gap between two ticks counted for up to a quarter of `renew_deadline`.

**Fix.** A tick that is later than the previous rate predicts, by more than any takeover needs, counts as a tick at that rate. A
link that stays slow sets the rate, so only its first gap is a stall.

**Test.** `test_stall_of_all_nodes_does_not_count_against_a_lease`.

**Cost.** A fence across a stall, or across a sudden slowdown of the ticks, comes up to 250 ms later than before.

## A second stall (F3)

An age omitted at most 250 ms in all, and that of a read section over TCP or in a large rack omitted nothing. So a second stall within one deadline still counted. That bound
made a throttled rack fence within 2 s of real time, but only by fencing nodes that had not run for `renew_deadline`. It is deleted. A section with the longer limit of 1.5 s
now also needs an age of `renew_deadline` without stalls.

Omitting the stalls from the 1.5 s too was tried first. Under 40% of modelled steal time, the slowest fence of a TCP torture run rose from 1,529 to 1,617 ms, so it was dropped.

**Tests.** `test_second_stall_of_all_nodes_does_not_count_against_a_lease` and `EpochHistoryTest`.

**Cost.** A silent node's fence is later by each stall. By calculation, a rack that runs for a fifth of the time, with stalls of over about 100 ms, takes 5 s of real time.

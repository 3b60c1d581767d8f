# Judging a fence against steal time

**Problem.** Virtual machines lose up to 20% of their processor time to their host, and at times far more. The guest's scheduler believes that a thread on a
stopped core runs, so it moves nothing. `torture` and `replay` called the resulting fence false, although the node had really missed its deadline.

| Option | Verdict |
|---|---|
| Excuse a run whose total steal time is high | It would have hidden a real bug: the rack's own interrupts once caused 48% ([entry](../bugs/renewals-saturated-a-large-rack.md)) |
| Measure gaps in a thread of the node | It cannot tell the host from the product's own real-time threads |
| One core lost 3/4 of `renew_deadline` within one `renew_deadline`, in an interval that contains the fence | Chosen. Steady steal of 70% on every core excuses nothing |

Linux accounts for a stall when the core resumes, which can be after the fence, so the judgement waits for the end of the run. Reports count these fences apart.
The rule was tested with recorded counters only, since no test can make the host stop a core.

# Fencing tokens of new and copied pools

**Found by** the test of the operator's tools (new pools) and the review of the journal (older copies).

**Symptom.** After the documented resize, or a reboot with a pool in memory, tokens started again at 1. An older copy of a pool file that
was put back after a reboot repeated the original's tokens.

**Cause.** Only `restore` and the conversion of format 2 raised the counters to the clock.

**Fix.** `create_pool` writes the clock's nanoseconds into the counters before the header, on a device too. The first writer of a cleanly
stopped file raises them again (`raise_tokens_of_stopped_file`): every copy that is accepted on another boot or machine is such a file. It
raises them while the use mark is pending, so the next writer repeats that after a kill (see failed-start-tore-a-stopped-file.md).

| Rejected option | Reason |
|---|---|
| The clock at each acquisition | Replicas may differ by at most 1, and one node with a wrong clock would affect all |
| A base that nodes add to the counter | Nodes of an older release would not add it during a rolling upgrade |
| Raising only in `up` | An application can be the first writer |
| A witness in the rack directory | A snapshot of the machine rolls it back too, and another machine has none |

**Remains.** The order across pools depends on the clock. An older copy's values are still served if both witnesses are gone
(`test_older_copy_without_its_witnesses_is_refused`, which is expected to fail).

**Tests.** `test_replaced_pool.py`: `test_tokens_of_a_new_pool_exceed_those_of_its_predecessor` and
`test_older_copy_repeats_no_token_after_a_reboot`.

**Cost.** Every token is now above 2^53. An attach to a mapped file takes one more `flock`. A restart clears the log of fences.

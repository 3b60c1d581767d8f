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

**Cost.** Every token of a new pool is above 2^53. An upgraded pool keeps its counters until they are raised. An attach to a mapped file takes one more `flock`. A restart clears the log of fences.

## Why the two remainders have no fix

A start can depend only on what it can read: the file, the machine's other files, and the clock. In each case, two histories give it the same
input, and the promises need different results.

| Case | One history | The other |
|---|---|---|
| An older copy without its witnesses | The stopped file is moved to a machine that has never seen it, or the whole machine is restored from a snapshot that nothing followed. It must open | The same, but the original was used again afterwards. It should be refused |
| A new pool's tokens | No pool existed before | An earlier pool issued tokens above the clock, and its memory, or the machine that held it, is gone |

A third witness, such as one in `/var/lib`, only moves the first case to the loss of three files. A margin above the clock only moves the second to a larger error
of the clock. Both need a service outside the rack that never loses its state. Until then, `restore` covers the first case, and a synchronised clock the second.

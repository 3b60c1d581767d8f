# A lowered port word blocked every join of an application

**Found by** a model-run test of the earlier fixes.

**Symptom.** After a 0.2.0 node's stray store had zeroed an idle port word, `export` and applications could not join.

**Cause.** The next incarnation was below that in the port's thread table, which refuses it.

**Fix.** An attach first raises the port word to the thread table's incarnation, under that incarnation's file lock. It refuses
while the incarnation in the port word can still reach the pool, because the table may be what was damaged.

**Tests.** `test_application_joins_after_its_port_word_was_zeroed`.

**Cost.** One load for each attach. An interrupted attach can use up an incarnation.

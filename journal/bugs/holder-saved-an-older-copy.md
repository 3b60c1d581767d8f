# The holder saved an older copy of a pool at a logout

- **Found by** the model-run test of the fixes for lost data. No release has it.
- **Symptom.** An older copy, taken in use, overwrites a user's pool in memory. `up` and `down` refuse it as stale. After a logout, `up` succeeds and `get` returns the old value.
- **Cause.** logind deletes the session record, and [the holder](../decisions/pool-holder.md) recreates it. If its cached state had another generation than the file, it
  invented a record with the file's generation. The file then passed as an interrupted session, whose end also lowered the generation record.
- **Fix.** The holder caches the state from before its writer's start, every 100 ms, and never lowers the cached generation. It recreates only that state, and only for a
  file of that generation which is not behind the generation record. A stopped file stands for the start of the next generation, so a kill and a logout
  before the first poll lose nothing.
- **What stays.** The cached round count can be 100 ms old. A copy from within that time passes if the overwrite, the writer's end and the logout all precede the next poll.
- **Cost.** Two small reads at each poll while the writer runs.
- **Test.** `test_holder_does_not_save_an_older_copy`.

# `down` returned while the holder still had the pool's memory

- **Found by** the model-run test of the fixes for lost data. No release has it.
- **Symptom.** After a kill of a user's pool process, `down` succeeds, and an immediate `up` finds `/dev/shm` full.
- **Cause.** [The holder](../decisions/pool-holder.md) notices the removal of the snapshot directory only at its next poll, and `down` did not wait for it.
- **Fix.** `down` opens that directory before its removal, and waits until no holder has a lock on it. A holder keeps its lock until it has closed the pool file.
  It now also exits at the removal while its writer runs, since an application's executor can outlive `down`. The wait ends after 5 s, so a paused holder does not block `down`.
- **Cost.** Such a `down` takes up to 100 ms longer.
- **Test.** `test_down_waits_until_the_holder_has_released_the_memory`.

# `up` truncated a hard link to a kept pool

**Found by** the model-run test of the services' fixes.

**Symptom.** A backup of `nodes/pool.kept` made with `ln` or `cp -l` was empty after the next `up`.

**Cause.** A move truncated the original, so that no node that had already opened it could attach.

**Fix.** A file with a second link is left unchanged. Instead, a writer checks under its lock that the path still leads
to its file, and a join that waited for the move opens the copy.

**Tests.** `test_start_preserves_a_hard_link_to_the_kept_pool` and
`test_join_during_the_move_does_not_write_to_a_hard_link`.

**Cost.** Four `stat` calls for each join.

**What remains.** An earlier release lacks that check. If it joins during the move of a hard-linked pool, it can attach
to the link.

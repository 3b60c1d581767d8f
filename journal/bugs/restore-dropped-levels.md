# A restore dropped the values of levels whose directory was damaged

**Found by** a model-run review; `restore-dropped-levels-silently.md` added only the report.

**Symptom.** With both replicas of one word of the level directory damaged, `restore` exited with 6, and most keys of a grown index read as absent,
although their slots and values were intact.

**Cause.** The directory was the only record of which segments form a level, and in which order.

**Fix.** The segments still have the label of a level, and each slot's object names its key. `recover_lost_levels` writes a new level into segments
that hold no value, publishes it, and links each such value again. It changes no lost segment, and skips a slot that is already linked, so a killed
restore is repeated. The labels start it even if the directory is intact, as it is after such a kill, or in a torn file.

Rebuilding the level in place was rejected: the only copy of its slots would be in the process's memory.

**What remains.** A value is counted as lost, with exit code 6, if its slot or header is damaged too, or if the pool has too few segments without a value.
A restore that is killed after it has freed the lost segments does not repeat that report.

**Cost.** The capacity becomes that of the lost levels' whole segments. Two more synchronisations in a restore.

**Tests.** `LostDirectoryTest` and `IndexGrowthTest.ARestoreReportsDamagedSlotsOfLevelsWithoutADirectory`.

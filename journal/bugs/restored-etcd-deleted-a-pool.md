# An etcd backup of an earlier pool deleted the current one

**Found by** the model-run test of the assumptions about other software.

**Symptom.** `up` with one empty device exited with 0, and every key was absent.

**Cause.** The empty device adopted the stored map of the earlier pool, and its peers took that as proof that their own memory
was outdated.

**Fix.** A start of all devices uses a new key, which is seeded from the devices' maps. No device adopts a map that does not
descend from its own. See [the design](../decisions/map-lineage.md).

**Cost.** With an operator's etcd, that start needs every device that is not drained, as it does with private members.

**Test.** `test_backup_of_an_earlier_pool_in_the_operators_etcd_replaces_no_pool`,
`SharedClusterTest.BackupOfAnEarlierPoolReplacesNoPool`.

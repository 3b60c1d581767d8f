# One damaged snapshot record stopped the whole snapshotter

**Found by** a model-run review of the code.

**Symptom.** No container started on the node. Without a copy of the file, the remedy deleted every writable layer.

**Cause.** The store refused to open, because `Cleanup` would have deleted the data that had no record.

**Fix.** The store opens without that record, keeps its file and data, and reads the file again at each lookup, so a restored
or deleted file needs no restart. The node is unhealthy until then. A snapshot that needs a parent without a record fails
with `DATA_LOSS`. It is listed without the parent, because containerd's garbage collection starts only at roots. While such a
snapshot exists, no data that lacked a record at the start is deleted.

**Tests.** `test_damaged_snapshot_record_leaves_other_snapshots_usable`,
`test_snapshot_without_its_parent_record_is_refused_and_removable` and
`test_image_with_a_damaged_snapshot_record_can_be_pulled_again`. Three tests that expected a closed connection now expect
that only the damaged snapshot is missing.

**Cost.** None without damage.

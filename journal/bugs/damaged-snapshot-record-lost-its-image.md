# A damaged snapshot record cost its image's record

**Found by** a model-run review of the fix in `damaged-snapshot-record-stopped-all.md`.

**Symptom.** While an image's top snapshot record was damaged, containerd's garbage collection made the node delete
that image's record. Restoring the file did not bring the image back.

**Cause.** The store now opens without the damaged record, so the image's base snapshots went to other images, and
nothing seemed to refer to it.

**Fix.** While any record is damaged, the snapshotter reassigns no base snapshot and releases no image. The first
`Cleanup` after the repair does both.

**Test.** `test_image_record_outlasts_a_damaged_top_snapshot_record`.

**Cost.** Removed images keep their records and credentials until then.

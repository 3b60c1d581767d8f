# A full disk at a boot made `up` delete the snapshots of all devices

- **Found by** the model-run test of the operator's tools.
- **Symptom.** The first `up` on a full XFS deleted the link `device-memory`. The second failed too, and its rollback deleted every snapshot.
- **Cause.** The link was removed before it was created again, and without it the rack counted as one that had never had devices.
- **Fix.** A correct link stays, and another is replaced by a rename. Snapshots without a link count as an existing pool, which no rollback deletes.
- **Cost.** None.
- **Test.** `test_failed_start_keeps_snapshots_that_have_lost_their_link`.

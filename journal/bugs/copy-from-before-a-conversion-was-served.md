# A copy of the pool file from before a conversion was served

- **Found by** the model-run test of the core.
- **Symptom.** After a conversion to several devices and a `down`, an earlier copy of the `pool.file` started under the same pool id, and repeated versions.
- **Cause.** The conversion marked only the file's own superblock, and left its generation record current.
- **Fix.** The clean-up of a committed conversion retires that record. Before the commit, a kill would leave the original refused.
- **Cost.** None.
- **Test.** `test_copy_from_before_a_conversion_is_stale`.

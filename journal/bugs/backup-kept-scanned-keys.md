# A backup kept the keys that were erased after its scan had read them

**Found by** the model-run test of the operator's tools; `backup-kept-erased-keys.md` left it open.

**Symptom.** While an export waited for its pipe, 1,999 of 2,000 keys were erased, and its import restored those that the scan had already read. If atomic
publishes replace most keys meanwhile, the backup holds both generations, and can exceed the pool.

**Cause.** Only the keys of amendments were looked up again.

**Fix.** The scan also records its keys, up to 8 MiB in memory and then in a temporary file. Afterwards its threads look each one up, and write a record
that erases it if it is absent. These records precede the other amendments, so `import` frees the space of the old keys before it saves new ones. They
are read while the amender still polls, so each atomic publish stays whole. The format is unchanged.

If the temporary file cannot be written, the export succeeds without those lookups and says so: a rescue must not fail for this.

**What remains.** A key that is erased after that lookup is restored, like one erased after the export.

**Cost.** One lookup for each key, and temporary space for the keys.

**Tests.** `test_a_backup_restores_no_key_that_was_scanned_and_then_erased`, and
`test_scanned_keys_that_exceed_the_memory_use_a_temporary_file`.

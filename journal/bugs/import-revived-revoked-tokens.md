# An import made revoked tokens valid again

**Found by** a model-run review of the manual, which described it as behaviour.

**Symptom.** After `export --all-tenants`, `token revoke` and `import`, the revoked password worked again. The import also replaced each tenant's list,
which revoked every token that had been created since. It reported neither.

**Cause.** Tokens were imported as plain values, and a revocation left no trace, because it must work in a full pool.

**Fix.** A token gets a marker when it is created or imported, in one atomic publish with its value and its tenant's list. A revocation still only
erases, and a marker without a token means "revoked". `import` merges: it skips those, keeps the pool's other tokens, and lists each token that it
restores or skips. Markers are exported, so a new pool learns of the revocations too.

| Rejected option | Reason |
|---|---|
| Write a record at the revocation | It fails in a full pool |
| Skip all tokens if the export comes from this pool | Misses a second import into the new pool, and `restore` changes the pool's id |

A token of 0.3.0 gets its marker before it is revoked or dropped from its list. If that fails, the revocation takes effect, and the command fails with
the reason. A token that 0.3.0 itself revoked is recognised only while its list still names it: that release kept nothing else.

**Cost.** One key and about 320 bytes for each token that a pool has ever had.

**Tests.** `test_backup_tokens_and_quotas.py` and `RevocationTest.AnImportRestoresNoRevokedTokenThatHadNoMarker`.

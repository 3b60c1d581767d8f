# The rescue after a lost shard revoked tokens that nobody had revoked

**Found by** the model-run test of the operator's tools. No release has it.

**How it showed.** 40 tenants had a token each. After the import of a backup and then of the export of the survivors, about a quarter were revoked for good.

**Cause.** An import took [a marker without its token](newer-backup-kept-a-revoked-token.md) for a revocation, but the token's shard may be lost, or its value damaged.
It also stored the marker of a token whose list was lost, so that a later import of the backup skipped that token.

**Fix.** An export that has skipped damage says so in a record, and looks up each token that a surviving list or marker names. It erases those that are absent; a
lost shard never reads as absent. The import of such a file revokes only those, and stores no other marker. Both records are erasures, so the format is unchanged.

**Left.** A revocation whose evidence is lost cannot be carried over, so an older backup restores that token. An export from a read-only disk has no lookups, and so
carries no revocation once it has skipped any damage. The export warns of both.

**Test:** `test_incomplete_export_revokes_only_revoked_tokens`. The script of the find keeps 40 of 40 tokens in 3 of 3 runs.

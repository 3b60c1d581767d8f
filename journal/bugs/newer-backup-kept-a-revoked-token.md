# A rotated token stayed valid after the import of a newer backup

**Found by** the test of the fixes for backups. No release has it.

**How it showed.** A pool imported two exports in order. The token that had been revoked between them still passed `AUTH`.

**Cause.** An import merged the lists, and only stored the marker of a token that the export lacked.

**Fix.** A marker without its token revokes that token, and the import reports it.

**Cost.** A damaged export that has lost a token but kept its marker revokes it too, which seemed the safe error, [but was not](incomplete-export-revoked-valid-tokens.md). Exports of 0.3.0 have no markers, so
they only add tokens.

**Test.** `test_newer_backup_revokes_the_tokens_of_an_older_one`.

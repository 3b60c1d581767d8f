# An export's output damaged a backup that the command could not read

**Found by** a model-run review; `early-export-error-damaged-a-backup.md` left it open.

**Symptom.** A privileged shell redirects an export's streams to a backup that the command may not read. A message overwrote the start of a block
device. Appended to a file, a message or a second export made `import` refuse it.

**Cause.** The command recognises a backup by its header, and an unreadable file may as well be a log.

**Fix.** No case needs that distinction any more. `import` ignores lines of text after an export, whose checksums already prove it complete. Messages
for an unreadable block device are discarded. An export is never appended to an unreadable file that has contents.

**Cost.** Appended bytes that end with a newline are no longer reported, unless they hold another export.

**Tests.** `test_early_export_error_keeps_an_unreadable_backup_device` and `test_unreadable_backup_stays_importable_after_appended_output`.

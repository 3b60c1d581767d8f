# An early error of `export` damaged the earlier backup

**Found by** a model's reading of the code, and confirmed by the tests below.

**Symptom.** Standard error was the earlier backup, as with `StandardOutput=file:` in a systemd unit. While the rack was down, the error
message of `export` overwrote the start of that file or block device, or was appended to the file.

**Cause.** The command discarded its messages only after it had parsed its arguments and joined the rack.

**Fix.** Before it parses its arguments, `export` discards all messages if the file or block device of standard error starts with an export.
It also does so if they would overwrite bytes of a regular file that it may not read.

**Tests.** `test_early_export_error_keeps_a_backup_file`, `test_early_export_error_keeps_a_backup_device` and
`test_early_export_error_keeps_an_unreadable_backup`.

**Cost.** In those cases, only the exit code reports the error.

**Limit.** If the command may not read the backup, an early message is still written to a block device, or appended under `O_APPEND`.

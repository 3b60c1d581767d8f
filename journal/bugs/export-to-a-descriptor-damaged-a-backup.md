# An export to a descriptor damaged the earlier backup

**Found by** the model-run test of the fixes to the operator's tools.

**Symptom.** `export /dev/stdout` to a longer backup that was open without `O_TRUNC`, as with `StandardOutput=file:` in a systemd unit,
exited with 0, and `import` refused the result. So did an export that was appended to another.

**Cause.** Since the fix in export-replaced-a-named-descriptor.md, the command wrote at the offset of a named descriptor whatever the file
held, as it always had for `-`.

**Fix.** A named descriptor at offset 0 of a non-empty file is treated as the path of that file, which is checked and replaced atomically.
Any other export to a descriptor that would overwrite bytes of a regular file, or follow an export in it, exits with 2. An empty file
behind a named descriptor gets mode 0600.

**Test.** `test_export_to_a_descriptor_never_damages_an_earlier_export`.

**Cost.** `export -` no longer overwrites a file in place. If standard error is the same file, only the exit code reports the refusal. For
earlier errors, see [early-export-error-damaged-a-backup.md](early-export-error-damaged-a-backup.md).

# A failed export destroyed the backup on a block device

**Found by** a model-run test of the operator's tools.

**Symptom.** `export DEVICE` without `--all-tenants` failed with "nothing was exported", and the device's earlier backup no longer imported.

**Cause.** A device was written in place, starting with the header before any value had been found. The checks that protect an earlier
backup applied only to regular files.

**Fix.** The header is written with the first block, which also protects tapes and redirected output from an empty export. If a block
device starts with an export, its tenant is checked, and the new export goes to a file in `$TMPDIR`. Only a complete export that fits is
copied to the device. The file is deleted once the copy is durable, so after an interrupted copy it is the backup; the command prints its
name first.

**Tests.** `test_export_targets.py`: `test_refused_export_keeps_the_backup_on_a_block_device` and
`test_only_a_complete_export_replaces_the_backup_on_a_block_device`.

**Cost.** Replacing a device's backup needs space for the whole export in `$TMPDIR`, and writes it twice. `export - >DEVICE` writes in place.

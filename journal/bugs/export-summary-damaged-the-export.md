# An export's summary line damaged the export

**Found by** the model-run test of the operator's tools.

**Symptom.** `nohup rackpool export - > backup` exited with 0, and `import` refused the file.

**Cause.** Standard error was the export, so "Exported values: N" followed its last block.

**Fix.** Once such an export is written, the command prints nothing. `import` accepts that line, which released versions wrote.

**Test.** `test_export_to_standard_error_can_be_imported`.

**Cost.** Only exit code 6 then reports damaged values. Text from another program, such as nohup's own notice after `2>&1`, still damages the file.

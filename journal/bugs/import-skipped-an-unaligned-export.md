# An import skipped a second export after unaligned padding

**Found by** the model-run test of the fixes to the operator's tools.

**Symptom.** `import` exited with 0 without the values of the second export, if the file ended at a sector boundary.

**Cause.** The reader looked for another export only directly after the first and at the start of each sector.

**Fix.** It looks at every offset, and exits with 6.

**Test.** `test_import_refuses_a_second_export_after_unaligned_padding`.

**Cost.** The image of a device whose unused sectors hold the first line of an export anywhere is refused. It imports through a loop device.

# An intact image file of a block device was reported as damaged

**Found by** a model-run test of the fixes to the operator's tools.

**Symptom.** `import` of a `dd` copy of a device exited with 6 and reported a wrong checksum at byte 40. A pipe of the same bytes imported.

**Cause.** The verification read the padding after the export without advancing the reader's offset, so the next relative seek ended in the padding.

**Fix.** `has_valid_remainder` advances the offset.

**Test.** `test_export_targets.py::test_export_on_a_block_device_imports_from_an_image_file`.

**Cost.** None.

# A block device's backup was refused from a pipe

**Found by** a model-run test of the operator's tools.

**Symptom.** `cat DEVICE | rackpool import -` exited with 6, because "more bytes follow". An image file of the device imported nothing.

**Cause.** Bytes after an export were accepted only if the input itself was a block device.

**Fix.** They are also accepted if the input ends at a multiple of 512 bytes, unless they start another export, whose values would be
ignored. The export's own checksums and end marker prove that it is complete.

**Test.** `test_export_targets.py::test_export_on_a_block_device_imports_from_a_pipe`.

**Cost.** Such an input is read to its end. Appended bytes that end at a sector boundary are no longer reported.

# An import skipped the second of two padded exports

**Found by** the model-run test of the operator's tools.

**Symptom.** `import` of two concatenated device images exited with 0, without the second one's values.

**Cause.** The reader looked for another export only directly after the first.

**Fix.** It also looks at the start of each later sector, and exits with 6.

**Test.** `test_import_refuses_concatenated_padded_exports`.

**Cost.** The image of a device whose unused sectors hold the start of an older export is refused too. It imports through a loop device,
because the rest of a block device is never read.

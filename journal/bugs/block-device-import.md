# An export on a block device could not be imported

**Found by** the history check and the test of the operator's tools, both model-run.

**Symptom.** `export /dev/DISK` succeeded, but `import /dev/DISK` called the export damaged and saved nothing.

**Cause.** The reader required the end of the file after the last block. A device has the rest of its capacity there.

**Fix.** The reader skips that check for a block device; the chained checksum marks the end. Files and pipes keep it, because it
detects concatenated exports. A device that is piped into `import -` therefore still gives that error; name or redirect the device.

**Test.** `test_an_export_to_a_block_device_can_be_imported`.

**Cost.** One `fstat` for each import.

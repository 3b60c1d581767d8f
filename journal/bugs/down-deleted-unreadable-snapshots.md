# `down` deleted snapshots whose records it could not read

**Found by** reading the code, and then reproduced.

**Symptom.** Without `--purge`, `down` deleted containers' writable layers if the directory `records` could not be read.

**Cause.** `has_snapshots` took every error for an empty directory.

**Fix.** Only a missing directory counts as empty.

**Test.** `test_rack_directory.py`: `test_down_keeps_snapshots_whose_records_cannot_be_read`.

**Cost.** None.

# A cleanly stopped pool file was refused after its generation record was lost

- **Found by** the model-run test of the fixes for lost data. No release has it.
- **Symptom.** A cleanly stopped `pool.file` is refused with "its generation record is missing": after every reboot where `/var/tmp` is a tmpfs, and after every
  restart of a service with `PrivateTmp=yes`. 0.3.0 starts it, and the manual promises that it opens.
- **Cause.** An [attempt to fix D4](older-copy-without-its-record.md) refused every file that this machine had stopped and whose record was missing. It assumed that the records persist.
- **Options.** Exempting a tmpfs misses `PrivateTmp`, which is a directory on a disk. Adding the directory's inode to the hash admits an older copy after the directory's
  deletion, which was the attempt's own case. Without the record, a current file and an older copy leave the same evidence.
- **Fix.** The attempt is reverted, because refusing current pools in plain use is worse than serving an older copy after two faults.
- **Cost.** D4 again included a lost record on the same machine, until the file's directory got a second record.
- **Test.** `test_current_pool_file_opens_without_its_record`.

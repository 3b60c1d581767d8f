# An older pool file is served if its generation record is lost (partly open, D4)

- **Found by** a model-run review of the known issues.
- **Symptom.** An older stopped copy replaces a pool file. Without the generation record, or on another machine, its old values are served.
- **Cause.** Only the record knows of a later generation. A user's records are in `/var/tmp`, whose files systemd deletes after 30 days by default,
  so a pool that was stopped for that long lost its record without any fault.
- **Fix.** Records have the sticky bit, which exempts a file from that cleaning. An existing record gets it at its next write.
- **Why another machine has no fix.** A cleanly stopped file must open on another machine. Take a machine without records and a file of
  generation N. In one history, that file is current; in another, generation N + 2 ran elsewhere after the copy was made. The machine holds the same
  bytes in both, so it accepts both or refuses both.
- **Failed attempt for the same machine.** A second reader found that this argument does not cover deleted records. A clean stop then stored a hash of the machine id,
  the host name, the records' directory and the file's path, and a file with this machine's hash and no record was refused. That
  [refused current pools](clean-pool-refused-without-its-record.md), and was reverted.
- **Cost.** None.
- **Tests.** `test_cleaning_of_temporary_files_keeps_the_records`; `test_older_copy_without_its_record_is_refused` is a strict expected failure.

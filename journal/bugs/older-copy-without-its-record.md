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
- **Fix for the same path.** That attempt took a missing record for evidence. A second record needs no such guess: an extended attribute of the file's directory now also has the generation
  (`generation_attribute.h`), and a file is stale if either record is newer. It outlasts a temporary `/var/tmp`, a new container and a move of the disk to another machine. An attribute of the file
  itself would vanish with a rename over it, and a second file would stay after `down`.
- **What stays.** A copy at a path that no newer generation has used, or a directory that is rolled back with it, on a machine without the record. That is the case of the argument above: nothing
  that the start can read has ever seen the newer generation. A file system without user attributes, or a directory that the user may not change, has only the machine's record.
- **Cost.** One attribute of up to 64 bytes for each name of a `pool.file`, which stays after the file's deletion.
- **Tests.** `test_cleaning_of_temporary_files_keeps_the_records`, `test_older_copy_without_its_record_is_refused` and `test_copy_from_before_a_restore_is_refused_without_its_record`;
  `test_older_copy_at_a_new_path_without_its_record_is_refused` is a strict expected failure.

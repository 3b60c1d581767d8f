# After a kill during a device's start, a stop kept a retired snapshot

- **Found by** the model-run test of the operator's tools.
- **Symptom.** Devices were killed between the retirement of their snapshots and the deletion. `down --keep-pool` then exited with 0, and
  after a reboot the pool was empty.
- **Cause.** The command skipped every device that had a snapshot, whether or not a start would accept it.
- **Fix.** One function decides for the stop and for the start whether a snapshot is unused. A device whose start fails saves its memory again.
- **Same kind.** A read error of a snapshot's map or id made a start delete it, and one of a replica's header or session record made a stop omit
  that replica. The new test found the last case. Each now fails the call. The link `device-memory` is replaced atomically, and `up` allows time
  to load two copies of the pool instead of one.
- **Cost.** None.
- **Test.** `DeviceSnapshotTest` injects a kill and `EIO` into every file system call of a stop and of a start, and then deletes the memory.

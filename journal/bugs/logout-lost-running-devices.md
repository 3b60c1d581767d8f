# After a logout, `down --keep-pool` killed healthy devices and saved nothing

- **Found by** the model-run test of the operator's tools.
- **Symptom.** logind deleted a user's files in `/dev/shm` while three devices ran. The command exited with 0, and `up` started an empty pool.
- **Cause.** A snapshot was copied by path, and a missing directory counted as nothing to save. The command killed the only holders of the memory.
- **Fix.** At a stop signal, a device keeps its replicas open. If their directory is gone, it saves them with the map on its disk, which is
  durable before any member is excluded. The command sends SIGTERM to such devices, waits without a timeout, and fails unless each has left a
  snapshot. If the disk lacks the space, it stops none of them.
- **Rejected.** The command could copy the replicas from `/proc` while the devices are paused. But its own interruption would leave devices that can
  resume beside an unused snapshot.
- **Same kind.** Snapshots that root saved belonged to root, so the user's next `up` failed. They now belong to the memory's owner.
- **Cost.** None.
- **Tests.** `test_device_snapshots.py`.

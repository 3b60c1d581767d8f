# Two errors of a pool of devices did not name their cause

- A scan counted the zeroed buckets of a lost shard as damage, and referred to `rackpool check`. It now returns
  the error that names the shard, so `list` and `export` do too.
- `up` with an unreachable etcd quoted only the last line of a device's log, which was about a heartbeat. It now
  says that no device reaches etcd.

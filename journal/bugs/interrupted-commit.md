# An interrupted commit lost the writable layer

**Found by** the test of the connectors.

**Symptom.** If the node or `ctr` was killed during `ctr snapshots commit`, neither the old key nor the new name existed
afterwards, and containerd's next garbage collection deleted the container's files.

**Cause.** The snapshotter renamed its record durably. containerd calls `Commit` inside a transaction of its own and rolls that
back when the reply is lost. It then knew only the old key, and removed the new name as garbage.

**Fix.** A commit adds a name and keeps the old key, as an alias in the same record file. containerd's garbage collection
removes whichever name it does not know, and the files go with the last name. A child of the new name also ends the aliases. The
key of a layer that containerd unpacks is still renamed, because containerd never returns to it. Such a key is now recognised by
its space too: a container named `extract-data` passed for one.

| Rejected option | Why |
|---|---|
| A call with the old key undoes the commit | containerd resolves a key before it calls `Stat` or `Mounts`, so such a call can follow a successful commit |
| Only the latest new name is kept | The handler of a cancelled commit can finish after that of its repetition |

**Test.** `tests/system/test_snapshot_commits.py`.

**Cost.** Records have a new optional field, and older records open unchanged. The image under a committed container stays
mounted until containerd next collects the snapshotter's garbage. Each change of a record scans the records in memory.

# A kept pool that systemd deleted at logout was silently replaced

**Found by** a model-run test of the operator's tools.

**Symptom.** A user other than root ran `down --keep-pool` and logged out. The next `up` succeeded with an empty pool.

**Cause.** Such a user's pool is a file in `/dev/shm`. logind's `RemoveIPC` deletes every file of the user there, in any subdirectory and
whatever its mode (`clean_posix_shm_internal` in systemd's `src/shared/clean-ipc.c`). `up` took any missing pool in memory for a reboot.

**Fix.** A start by such a user records the boot id in `nodes/pool.boot`. If the pool is missing in the same boot, `up` and `pool` exit
with 3 until `down`. In every other case they report that they replace a lost pool. Root is exempt from `RemoveIPC`, and a root service in
a container loses its pool at each restart within one boot, so root is not refused.

**Test.** `test_missing_pool.py::test_pool_that_was_deleted_at_logout_is_not_replaced`.

**Cost.** After such a loss, the user must run `down` once. Earlier releases' `down` leaves `nodes/pool.boot` behind.

## The values were still lost

**Fix.** For such a user, `down --keep-pool` moves the pool to `nodes/pool.kept` in the rack directory, and the next start moves it back.
A move locks all nodes out, copies and synchronises the file, verifies the copy, and then replaces the link `pool` in one rename. A join waits
meanwhile, and opens the copy. After a kill, the next start or `down` deletes the file that the link does not name; `nodes/pool.moving` records
the one in `/dev/shm`. If the disk is full, the pool stays in memory, with a warning. A failed start moves it to the disk again.

**Tests.** `test_kept_pool.py`. The test above now deletes the pool before `down --keep-pool`, since a later deletion loses nothing.

**Cost.** Both commands read the whole pool, and write its index and all nonzero parts. The kept pool also survives a reboot. If an application
has joined the stopped rack, or an earlier release starts it, the rack runs from the disk, as with a `pool.file`. An earlier release's `down`
leaves that file and its link behind.

**Still open.** A pool that an application still maps stays in memory, with a warning (`test_kept_pool_of_a_running_application_survives_a_logout`):
the application's file lock outlasts even a fence. A logout also deletes a `pool.file` in `/dev/shm`, and the pool of a rack whose nodes ended without `down`.

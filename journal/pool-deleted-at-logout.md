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

**Still open.** The values are lost (`test_kept_pool_survives_a_logout`). No other large tmpfs is writable for such a user and outlives the
session. `down --keep-pool` would have to move the pool to a disk, which is impossible while an application maps it; that has not been tried.

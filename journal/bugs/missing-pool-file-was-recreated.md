# A missing pool file was replaced by an empty pool

**Found by** the review of the journal and the test of the operator's tools.

**Symptom.** With the pool file's disk not mounted, `up` or `pool` created an empty pool: after a refused command with a mistyped path,
after the node unit's failed start, under another spelling of the path, or with the mount point on a tmpfs. A missing device in a
subdirectory of `/dev` became a regular file.

**Cause.** The link `nodes/pool` was published before the file was validated, so it proved nothing. The guard therefore combined it with
the marker and the process files, compared paths as text, and asked the absent file's directory whether it was in memory.

**Fix.** Only a valid pool is published, atomically and durably. While the link exists, no pool is created or formatted at any path, so
no spelling matters. The one exception is a file that was in memory and is gone. `nodes/pool.durable` records at publication that the
file was not; a directory of an older release gets it at its next start. A record with the pool's id was rejected, because `restore`
changes the id and released libraries read the link.

**Tests.** `test_rack_directory.py`: `test_wrong_pool_file_changes_nothing`,
`test_pool_file_whose_mount_point_is_in_memory_is_not_recreated` and `test_missing_device_in_a_subdirectory_is_not_replaced_by_a_file`.

**Cost.** A kept rack needs `down` before it creates a pool at a new path. A first start synchronises two directories.

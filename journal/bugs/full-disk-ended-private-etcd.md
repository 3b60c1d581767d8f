# A full disk ended the private etcd

**Found by** the model-run test of the project's assumptions.

**Symptom.** After one device's failure, a surviving member exited. Shards kept one copy even after the space was freed.

**Cause.** The members' data was on the rack directory's disk, where a failed commit is fatal and a new member preallocates 128
MB.

**Fix.** The data is in a ramfs that ends with the member, and the device logs the member's last output instead of keeping
`etcd.log`. A device that may not mount keeps the data on the disk, and clears `is_redundant` below 64 MB of free space. See [the
design](../decisions/device-health.md).

**Cost.** A member's log takes memory as it grows, in files of 64 MB, of which etcd keeps one or two.

**Test.** `test_private_etcd_replaces_a_member_beside_a_full_disk`.

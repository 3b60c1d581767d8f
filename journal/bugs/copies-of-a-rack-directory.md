# A copy of a rack directory destroyed the original's devices

**Found by** the test of the operator's tools, a model-run test. By its code, 0.3.0 has both cases.

**Symptoms.** `down` in a `cp -a` copy of a non-root rack zeroed the replicas of the running original. After a trial `up` and `down` of a copy, the original's
`up` started empty, and deleted its three intact snapshots.

**Causes.** The copy had the original's link into `/dev/shm`, and only the user was checked. The copy's start retired the snapshots' ids, and a device took any
retired snapshot for an older state of its own memory.

**Fix.** The directory in `/dev/shm` links back to its rack directory. It counts as absent for another one while the recorded one still links to it, so a
moved rack directory keeps its memory. A device refuses and keeps a snapshot that was retired at another path, and names the record whose deletion accepts it.
Accepting it automatically would undo the later writes of a rack that was copied in order to move it.

**What remains.** Memory that 0.3.0 created has no such link until the next `up`. With one device, `down` in a copy fences the original's nodes; the test
recovered the values with `down --keep-pool` and `up`.

**Tests.** `test_down_in_a_copy_of_the_rack_directory_leaves_the_original` and `test_snapshots_outlast_a_start_of_a_copy_of_the_rack_directory`. Both fail
without the fix.

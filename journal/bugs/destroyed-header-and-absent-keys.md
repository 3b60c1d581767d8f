# A destroyed header made the absent keys of its bucket read as `corrupt`

**Found by** the history check.

**Symptom.** In an index that had once been full, a node's stray stores destroyed 40 of its own headers. About 11,400 of 100,000 absent keys of another tenant then read as `corrupt`.

**Cause.** On the `file` back end without protection keys, a miss in a bucket without a valid checksum verifies every slot's object. It cannot tell a destroyed header from an overwritten slot.

**State.** Such a node now writes through a separate process, so its stray stores reach no header, and the script that showed the bug passes. The verification stays, because a node of 0.2.0 in the same
pool can still overwrite a slot. A header that such a node or the hardware destroys therefore still has this effect, until an audit or a cleaner reaches its segment.

| Option, judged on paper | Why not |
|---|---|
| Trust a slot that points at no object in a used segment | An overwritten slot would read as an absent key, which is worse than `corrupt` |
| Walk the segment up to the slot's block | It decides the case, but reads up to 16 MiB inside a lookup's read section |
| Let the miss request an audit | The wrong answers last until it ends, and an overwritten slot would lose its evidence |
| Compute a new checksum when a bucket's last slot is erased | Seven more object loads in that erase, and buckets that are still full stay as they are |

**Test.** `test_destroyed_headers_leave_absent_keys_absent` damages the file through a mapping of its own, and is expected to fail.

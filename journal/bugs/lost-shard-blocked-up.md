# A lost shard kept `up` from starting a kept pool

**Symptom.** After `down --keep-pool`, `up` exited with 6 and advised `down`, which deletes the surviving values. `export`
advised `up`.

**Cause.** The launcher refused any lost shard, although nodes can join and read unless shard 0 is lost.

**Fix.** `up` starts such a pool read-only, and its warning advises `export`. It still refuses a pool without shard 0.

**Test.** `test_lost_shards_are_named_and_no_key_is_absent`.

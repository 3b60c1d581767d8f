# Repeated commands excluded a new device

**Symptom.** On `file`, `device add` stalled while `list` repeated, and the new device stayed `failed`.

**Cause.** A device excludes itself if it receives no request while the others receive polls, which go to all devices in
rotation. The `get_map` of each attach counted as a poll, but goes only to the head of shard 0.

**Fix.** A `get_map` that carries the term of shard 0 instead of a map's version is not counted.

**Test.** `ShardServer.CountsNoPollForTheMapRequestOfAnAttach`.

# A drained or new device could not be added after another device's failover

**Found by** the model-run test of the core, with a script and in three histories under load.

**Symptom.** After `device drain 2` and any failover, `device add` exited with 4 after 30 s, and `status` showed the healthy device as
`failed`. Where it was the spare for a dead device, the pool still had single copies 75 s later. No data was lost.

**Cause.** Nodes neither poll nor probe a device that their map lacks or calls drained. During a failover, that device saw the others' poll
counts rise without a request of its own, and counted itself as isolated. An isolated device gets no replica, so its addition changed no
chain, no node loaded the new map, and no node probed it. A new device that ran through a failover before `device add` had the same
defect, as did one that was drained because of a real isolation.

**Fix.** A device counts only the polls at peers whose map has it in use, and clears its isolation while its own map does not. A device
without an adopted map still counts polls, because only its isolation lets the others remove its former replicas.

**Cost.** A device that is added while no node can reach it gets a replica, and is excluded after the usual wait, as a new device always was.

**Tests.** `MoveTest.DrainedDeviceIsAddedAfterAFailover`, `NewDeviceIsAddedAfterAFailover` and `DeviceThatWasIsolatedBeforeItsDrainIsAdded`.
The script's `device add` now takes 3 s on `tcp` and on `file`.

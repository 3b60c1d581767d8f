# A restored etcd continues from an older map while the only device with the newest one is silent

**Found by** the model-run design of [the map's lineage](../decisions/map-lineage.md#limits), from the code. **The fix is open** (D5), and it has not been reproduced.

**How it would show.** Only one device knows the newest map, as after it has excluded the other member of its shard and confirmed writes alone. That device
falls silent, and the operator's etcd is restored from an earlier backup. The other devices can continue from the older map, in which the excluded member
is complete. The writes since its exclusion are then missing.

**Cause.** A device refuses a map that does not descend from its own. Nothing that the other devices reach records the newer map, so the restored one passes that check.

**Fix idea, not tried.** Confirm no write under a map until a majority of the devices has saved it. A branch of the lineage for each proposal was rejected in the decision record.

**Test:** none. The device must fall silent after it has adopted the map and before any peer has, and no fault of the real programs selects that moment.
To try it, cut that device off from its peers but not from etcd and the nodes, write, pause it, and restore etcd.

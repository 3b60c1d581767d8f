# After the pool starts empty, one new host stopped the pods of all other hosts

**Found by** the model-run test of the clients and connectors.

**Promises.** A rack directory keeps its node id however long the host is down, a `mount` path survives a power loss, and containers keep running through
`helm upgrade`. The chart always uses automatic ids.

**How it showed.** The pool started empty, as after a power failure, and a new host started before the earlier ones. Nobody freed an id. The new host took
id 0, the earlier host 0 took id 1 and displaced host 1, and so on. On each displaced host no pod started ("dial unix .../nodes/0/snapshotter.sock: timeout"),
and the paths of `rackpool mount` were gone. `/healthz` answered `ok`, so the node got no taint. The snapshots stayed in the old id's directory.
With the new host last, everything worked.

It also showed with a real kubelet and containerd 2.1, when the new host joined before a running node had rejoined. That node was degraded, and still served
its pods. Its health text said to start it again, which `helm upgrade` does. It then took another id and answered `ok`, so there was no rollback or taint.
`kubectl exec` in the running pod hung. The installer pointed containerd at the new id's empty snapshot store, so no pod started ("snapshot ... does not
exist"), and the chart's own pod could not repair the node.

**Cause.** Claims exist only in the pool, and `claim_node_id` gives a displaced host the lowest free id. The socket, snapshots, records and mounts are under
`nodes/ID`, and `containerd-config` writes that path for containerd and the kubelet. The change of id after `leave --release` takes the same path.

**Fix.** The node without `node.id` keeps the directory of its first id. The link `nodes/rackpool.automatic` records its current id and that directory, and `RackLayout::get_node`
swaps the two numbers, so every other id still has a directory of its own. `up`, an explicit `node.id` with the directory's number, and a `down` that keeps nothing end the swap.

**The ids can still change.** An empty pool has no record of hosts that are down, and a new host must be able to start without them. A running node whose id was taken stays
degraded until it is restarted, which now keeps its containers.

**Cost.** After such a change, `nodes/N` is not the directory of node N; `status` shows the paths. Each lookup of a node's directory reads the link. A host whose node of an earlier
release has already been refused has no record of its directory, and gets a new one.

**Test:** `test_host_keeps_its_socket_after_a_new_host_joins_an_empty_pool`.

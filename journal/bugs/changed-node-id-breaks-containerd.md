# After the pool starts empty, one new host stops the pods of all other hosts

**Found by** the model-run test of the clients and connectors. **The fix is open** (I21).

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

**Fix idea, not tried.** Keep a host's state in a directory that does not depend on an automatic id. At the least, report unhealthy while another id's directory
has snapshots, and let the installer roll back if the id changes.

**Test:** `test_host_keeps_its_socket_after_a_new_host_joins_an_empty_pool`, an expected failure.

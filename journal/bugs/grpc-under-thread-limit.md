# A single node did not start under a low thread limit

**Found by** the test of the containers' fixes.

**Symptom.** With `pids.max` = 32 and no containerd, `rackpool up --nodes 1` failed with "cannot create a thread".
Version 0.2.0 started.

**Cause.** Since the [fix for containerd's handshake](missed-containerd-handshake.md), a machine's only node
initialised gRPC at its start, which creates a thread for each core.

**Fix.** A node without snapshots does that only if `pids.max` and `RLIMIT_NPROC` allow 256 threads more than the
machine has cores. A check for containerd's socket would miss a containerd that starts after the node.

**Test.** `test_only_node_initialises_grpc_lazily_under_a_low_thread_limit` in
`tests/system/test_snapshotter_start.py`.

**Cost.** Under such a limit, a new node's first handshake includes gRPC's initialisation.

# A TCP node was fenced at its descriptor limit

**Found by** a model's review of the code.

**How it showed.** A thread's first call while the process had no free descriptor fenced the node. Separately, a snapshotter that lacked a thread or a descriptor waited without naming it.

**Cause.** Any failure to open a connection detached the link, also that of an optional one.

**Fix.** The link drops the failed connection, shares the others, and tries again after 1 s. `Node::join` returns only after the one required data connection exists.

gRPC aborts if such a call fails, so a timeout would end the node and its containers' reads. It still waits, but the log names the resource.

**Tests.** `test_tcp_node_stays_attached_at_descriptor_limit`, `test_snapshotter_names_the_resource_that_it_waits_for`.

**Cost.** `Node::join` includes a handshake that the first `open_session` used to wait for.

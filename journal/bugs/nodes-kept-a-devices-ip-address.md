# Nodes kept a device's first IP address

**Found by** the model-run test of ordinary use.

**Symptom.** After a device was replaced under the same name, the failure of another one fenced every node for 25 s.

**Cause.** A node resolved each listed name once. Devices and commands resolved it again, and so saw a redundant pool.

**Fix.** A new connection refreshes a name's address on another thread, and waits at most 10 ms for it. Resolving on the calling
thread would put a slow name server on the path of a failover. The etcd client's cache lasts 1 s instead of 60 s.

**Cost.** Up to four resolutions per second and node while a named device is down.

**Test.** `test_nodes_follow_a_device_to_its_new_ip_address`.

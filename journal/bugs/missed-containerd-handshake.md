# A new node missed containerd's handshake

**Found by** a CI run, in which a guest's first pull failed, and by the review of the journal, which
showed that the first fix covered only that test's configuration.

**Symptom.** With each `fsync` of a new node delayed by 0.6 s, the first pull failed in 3 of 3 runs with
"timed out waiting for server handshake". containerd allows a proxy plugin 1 s for the HTTP/2 handshake,
and fails every call until it has reconnected.

**Cause.** At the first connection, the accepting thread opened the image store, started the mount,
created the snapshot directory with two `fsync` calls, and initialised gRPC. Only then did it answer.

**Fix.** gRPC and the services now start separately. The first connection opens the stores on
another thread, for which only calls wait, so no handshake waits for the disk. A node that is alone in its rack directory, or that has
snapshots, initialises gRPC before it is ready, so its handshake does not wait for a slow processor either.

| Option | Verdict |
|---|---|
| Start everything with every node | 39 more threads, a mount and a keeper for each of 1,000 nodes on one machine |
| Write the server's `SETTINGS` frame before gRPC starts | gRPC would receive an acknowledgement that it does not expect |
| Start gRPC early only with an `fsdax` device, and retry in the test | The first fix. Both are removed |

**Test.** `tests/system/test_snapshotter_start.py` completes handshakes while every `fsync` is blocked.

**Cost.** A machine's only node has gRPC's idle threads, about 39 on 32 cores, even without containerd.

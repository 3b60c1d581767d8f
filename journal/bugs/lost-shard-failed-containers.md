# A lost shard failed containers although the registry was up

Nodes rejoin a pool with a lost shard read-only. The image layer saw an attached node, so an operation that needed
a lost bucket failed with `corrupt`: a container got EIO, a start exited with 6, and `/healthz` said `ok`. Whether
it happened depended on the shards of the image's keys (1 of 6 runs).

Such a node is now degraded, as one without a pool. It does not use the surviving pages, which keeps one code path.

# The containerd snapshotter

## Problem

containerd must start an image from the pool without downloading a layer, although it gives a
snapshotter no credentials, no tenant and only labels that an image can forge. The target is pull
plus start 20 times faster than with its overlayfs snapshotter.

## What the source of containerd 1.6.20 and 2.3.4 decided

| Finding | Consequence |
|---|---|
| `Prepare` runs under a read lock that garbage collection needs for writing | The proxy loads the image before it forwards the pull, so a long load holds no lock in containerd |
| `containerd.io/snapshot.ref` is sent even when annotations are off | A proxied pull is matched by chain id, and needs no other label |
| After `ALREADY_EXISTS`, containerd adopts the first committed snapshot with that label and parent | Local snapshots never keep the label; otherwise one could pose as another image's layer |
| A pod's annotations become labels of its container's snapshot | Only a key of the form `.../extract-...` is served from the pool |
| containerd takes `NOT_FOUND` from `Prepare` to mean that the image is not unpacked | Errors of the store and the mount are reported as `INTERNAL` |

## One lower directory for a whole chain

A pool snapshot stands for the merged tree of all layers up to it. A container's overlay therefore
has one lower directory however many layers the image has, and a local layer can lie above or below
pool layers. The chain is attached to the mount only while a container uses it, so an image that is
pulled but not running protects no pages.

## Where the time goes

A 2.07 GB image in 6 layers, Python start, through CRI. Medians of 3 runs for overlayfs and 6 for
the others, alternating, on a 32-core machine whose load average was 30 to 50; `docs/performance.md`
has the figures for an idle machine.

| | Pull | Start | Total |
|---|---|---|---|
| overlayfs | 32,900 ms | 2,020 ms | 34,660 ms |
| Pool, through the proxy | 151 ms | 367 ms | 529 ms |
| Pool, without the proxy | 110 ms | 313 ms | 425 ms |

A second container on overlayfs, with everything cached, takes 220 to 270 ms. That is the floor, and
it is containerd's, the shim's and runc's. A system-call trace of a proxied pull of one layer shows
about 10 ms for our two registry requests, 3 ms to copy the tree from the pool, and 1 to 2 ms for
each durable record.

A log with group commit, or SQLite, was considered in place of one file with two syncs for each
record. At 1 to 2 ms a layer it could save at most 3% here, so it was not built. The syncs stay:
containerd's database is durable, and a snapshot that it lists but we lost would break that image.

## Starting gRPC on the first connection

| Node process | Threads | Anonymous memory |
|---|---|---|
| Before the first connection | 9 | 3.0 MB |
| After it | 48 | 4.0 MB |

gRPC 1.51 starts 32 event-engine threads on 32 cores. That is harmless for one node on a machine,
but 1,000 node processes would need 48,000 threads. So the node accepts connections itself, and
hands each descriptor to a server that it builds on the first one. Loading the gRPC libraries costs
16 ms of process start, about half a second for 1,000 nodes on 32 cores, so `dlopen` was not needed.

containerd gives a proxy plugin only 1 s for its handshake, because its `ConnectParams` leave
`MinConnectTimeout` at zero. It then fails every call until it has connected again. On one emulated core
beside a starting containerd, the lazy start missed that in 4 of 30 first pulls ("timed out waiting for
server handshake"). The first guess, that the CRI plugin was not initialised yet, was wrong. The fix is in
[its own entry](../bugs/missed-containerd-handshake.md).

Debian's Abseil has its deadlock detection on. Turning it off changed a `Stat` call from 0.20-0.31 ms
to 0.15-0.21 ms, which is nothing beside a start, so it stays on.

## Three first versions that were wrong

**"A full pool refuses pages."** The fallback first looked for pages that the load could not store.
The test with a pool full of values saw none: pages have a reserved share, and the load evicted its
own earlier pages. The image would have been correct, but refetched on most reads. The snapshotter
now also compares the image's size with the space that values leave, which every node computes
alike.

**"Fall back unless the registry said no."** The proxy first refused only denied, missing and corrupt
images, and forwarded the rest so that containerd's own registry settings kept working. But
containerd reuses a node's snapshots by the diffIDs that an image claims. An image with another
tenant's diffIDs and a configuration nested 99 levels deep exceeds our limit, not containerd's, and
would have been forwarded unverified. Now every error is returned, and containerd's image id must
equal the one that we verified, which also covers a tag that moves between the two resolutions. The
cost is that mirrors and authorities must be configured for RackPool too.
That comparison later proved insufficient, twice: see faults 1 and 8 in
[the specification review](specification-review.md).

**"A snapshot belongs to the tenant that created it."** A second tenant's pull of the same image
creates nothing, so its containers refetched with the first tenant's credentials and counted against
that tenant's quota. A proxied pull now reassigns the image's top snapshot, and each container's
record keeps the chain that it started with.

A repeated test run found one more defect: for up to a second after containerd had restarted, the
proxy's channel was still in its reconnection backoff and failed calls at once. The proxy now waits
for the connection first.

## Pins

A snapshot must outlive a moved tag and `rackpool remove`, so its image is pinned in the store.
Reference counts would race with a pull that has pinned but not yet returned, and leak on a crash.
Instead, after each proxied pull and each of containerd's `Cleanup` calls, the pins that no pull and
no record refers to are released, unless a pull is running.

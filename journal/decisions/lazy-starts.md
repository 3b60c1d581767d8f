# Starting an image before its layers are verified

A start index lets a container run on tables that only a signer vouches for. Pages are shared by the whole rack under the
digests of their bytes, and tables, mounts and containerd's snapshots are shared by diffID or chain id. A signer that is trusted
for one repository could therefore read another tenant's files, by naming their digests, or replace them, by claiming their
diffID. The prototype had both holes.

## The invariant

**An unverified layer is a different layer than the one that it claims to be.** Its diffID, everywhere in the node, is a
provisional id: a hash of the tenant, the repository, the index, the claimed diffID and the files that the index states.

Chain ids, tree tables, EROFS identities, shared mounts, leases, holders and refetch sources all derive from diffIDs. None of that
code knows about indexes, and none of it can share a provisional layer or confuse it with a verified one. The verification
recomputes the id from the table of the real layer. If the ids are equal, the index was right. The image's record is then
replaced by an ordinary one, and a retired copy keeps the provisional chain for the containers that run on it.

Three things are not derived from a diffID, and each has one check:

| Shared by | Check |
|---|---|
| Page digest | `Chain::read` serves an unverified page only with a receipt: the repository sent those bytes for this tenant, or a verified layer of the tenant has them. A provisional chain gets no zero-copy mount, and `images` does not probe its pages |
| Blob digest | A layer from an index has a table name of its own, and gets no origin or grant page |
| containerd's chain id | Rule 6 of `snapshotter/authorizer.h` |

### Options that lost

- **A flag on the ordinary layer.** It needs a check in each of the eleven places that look a layer up by diffID or chain id,
  and the one that is forgotten leaks. Two images of one tenant that claim one chain would also share a tree.
- **Salted page keys** need no receipts at all. They store the image twice until its containers end, and a rebuilt layer would
  have to copy every page that it reuses.
- **A receipt for each page** doubles the index entries and the round trips of a fill. One for each MiB costs 1/16 of that.
- **One bitmap in the pool**, as the study proposed. Pages are immutable, so concurrent updates lose each other's bits.
- **A verdict in the pool.** It can be evicted. Each node compares the tables itself, which takes milliseconds.

### What the first design missed

- **A diffID that is recomputed from pooled pages proves nothing about the blob.** Range requests check no blob digest, so a
  registry can answer them with anything. Publishing a rebuilt table as `layer2-<blob digest>`, or an origin page, would let a
  tenant fail everybody's pulls of a blob with a "diffID mismatch". A rebuilt table is named by tenant and repository.
- **containerd reads a container's snapshot before it says whose container it is.** It copies each `VOLUME` from the image, and
  reads `/etc/passwd`. That was harmless while only a proven tenant could then start the container. With lazy starts a mere claim
  authorises one, so a tenant could claim a victim's chain, declare `VOLUME /secret`, and receive the copy from the victim's tree.
  The reverse plants files in a victim's volume. Hence a snapshot changes its tree only once both trees are verified.

## The fill

The study's design runs today's loader behind the start pack, and fetches a span for each miss. The benchmark's container misses
about 300 ranges on one thread. At 55 ms each that is 16 s, so the start would end when the loader does, which its serial diffID
limits to about 2 GB/s. An index makes spans independent, so the fill decodes them on 32 connections at once, at the speed of the
link. The blob goes to an unnamed file meanwhile, and the unchanged loader then verifies that copy.

That decodes every byte twice. One pass would have to prove that independent spans equal the sequential stream: the windows, the
block boundaries and the gzip members. The second pass runs after the start, and keeps the proof as simple as it was.

The spool first left a tenth of the disk free, as a refetch's spill does. On a large disk that was nearly at that mark, a test saw the
blob downloaded twice. It now leaves at most 2 GiB.

A layer whose spans exceed 8 MiB, such as one zstd frame, is loaded before the start as without an index. A miss would wait for
the whole frame, behind the pack, which is slower.

## Measurements

The registry has 50 ms and 80 MB/s for each connection. Other work kept 25 to 125 threads runnable on the 32 cores, so the times
are upper bounds. A tenth of the reads differ from the recording.

| Start | Without an index | With it |
|---|---|---|
| 2 GB, 613 MB compressed | 3.3 to 3.4 s (n = 2) | 2.4 to 4.4 s in 12 runs, and once 9.8 s; 785 MB |
| The same on 32 nodes of one machine | | 3.7 s (n = 1); 788 MB |
| 6 GB | | 4.3 and 9.1 s |
| PyTorch | | 2.2 s (n = 1) |
| 2% of the files changed | 613 MB | 1.3 s and 112 MB (n = 1) |
| 2 GB in a pool of 1.2 GB | 31 s (n = 1, at a far higher load) | 9.7 s (n = 1) |

- Taking a rebuilt layer's few missing pages of the pack from their spans, instead of whole frames, lowered 145 MB to 112 MB.
- The start of 2 GB and of 6 GB ends with the fill, and the fill is bound by the pool, not by the link: one node inserts about
  1.5 GB/s through its payload ring of 64 KiB. Half of the fill threads' time is spent in insertions. Unmodified pulls have about the same
  bound, which is why the index gains so little here, and why 6 GB misses 3 s.
- Limiting the insertions to 4 at a time lost: 4.2 to 4.9 s against 3.4 to 4.4 s, alternately. Two, four or eight dedicated
  inserting threads gained nothing either: 2.6, 2.6 and 3.2 s.
- Not tried: a larger payload ring, spreading the fill over the waiting nodes, and serving misses from the spool, which would let the
  download run at the link's speed.

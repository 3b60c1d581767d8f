# The layout of images in the pool

## Problem

A node that has never seen an image of 100,000 files has 10 to 20 ms to be ready, including the
registry's answer for the manifest (5 to 6 ms from docker-registry on loopback). Everything must also be
evictable, and rebuildable to the same inode numbers, because the kernel remembers them across a restart.

## The tree

| Option | Verdict |
|---|---|
| Each node merges the layers' tables | Measured on the cold path of a busy machine, with the tree's publication: 0.12 s for 74,804 inodes. Several times the budget |
| Merge lazily, one directory at a time | Not built. Inode numbers would depend on the order of lookups, or need a bit field for the layer; a lookup costs one search for each of up to 127 layers; and implied directories and hard links need the lower layers anyway |
| Read the merged tree from the pool page by page, on demand | Not built. Every `lookup` could then miss, wait for a rejoin or need the registry |
| Merge once in the rack; copy the flat table to the node's disk and map it | Chosen |

The table has 48 bytes for each inode, 12 and the name for each directory entry, and 36 for each page.
Everything that only a refetch needs (page positions, and a 32 KiB window for every 8 MiB) is in the
layer tables, which a background thread copies 300 ms later. One linear pass checks every reference, so
the accessors have no error paths. The mapping is file-backed, so it is not private memory.

Pull and open on a new node, medians of 9 in each of three runs on a quiet machine:

| Image | Total, ms | Of which the tree, ms | Slowest, ms |
|---|---|---|---|
| 74,819 inodes, 1.76 GB | 10.8, 10.2, 12.1 | 5.0, 5.5, 6.5 | 18.6 |
| The same in one layer | 12.0, 10.3, 12.5 | 6.3, 5.2, 4.9 | 20.3 |
| 110,345 inodes, 0.75 GB | 13.7, 11.5, 14.6 | 7.8, 6.6, 8.3 | 18.8 |

Copying into anonymous huge pages and writing the file later would save perhaps half of the tree's time.
I left it: that is 3 ms of a container start of over 100 ms, and it opens a window in which a restarted
node has no copy of a mounted tree.

Tables are not synchronised to disk. A power loss ends the containers too, and a torn table fails its
checksum and is fetched again.

## Pages

Pages are 64 KiB. With 256 KiB, a 2 MiB segment would hold 7 and waste 12%; with 16 KiB, the tree of a
6 GB image would have 13 MB of digests. Neither was measured.

One page for each small file would let a layer of one-byte files take an index slot for every 1 KiB of
archive, where the default index has one for every 4 KiB of pool. Putting small files into the tree
would put tens of megabytes on the start path. So files of up to 4 KiB share pages. A pack ends after a
file whose hash is a multiple of 16, so that two layers with a common run of files produce the same
packs again after a difference: deleting 10 of 10,000 small files adds fewer than 10 pages. The real
image has 41,116 pages for 74,804 inodes.

## Refetching

A page belongs to the span between checkpoints that holds its first byte, and a refetch reads a little
into the next span to finish its last pages. My first design restored only pages that lie wholly inside
the fetched range. On paper, a sequential read then fetches every span twice, since the page that
straddles each checkpoint needs both neighbours. All spans together now request under 1.05x the blob.

Refetching into the pool alone is quadratic for a single zstd frame that is larger than the pool: the end
of the stream evicts its start, and the next read streams it all again. Keeping a paused decoder helps
only readers that follow the archive's order. Instead, a span that a node refetches twice within a minute
is also written to a sparse temporary file. Four full reads of a 40 MiB image through a 16 MiB pool fetch
under 2.5x the blob, with gzip and with zstd.

## A remote pool

Over TCP with a 3 ms round trip, one pool call for each page in sequence cost 6 to 20 ms a page. Reads,
table copies, listings and prefetches now look up 16 pages at a time, and the inserts of tables and
refetches overlap on 8 threads. On the mapped file the tree's time did not change beyond the noise of a
busy machine (medians of 13.5 and 21.9 ms before, 16.4 and 16.0 ms after). The gain over TCP was not
measured by itself.

## Protection and its quota

A per-node quota would let a tenant protect 32 times its share, and a shared counter leaks when a node
dies. Load locks are freed by a fence, so the quota is 64 locks for each tenant, and a node protects as
many bytes as it holds locks for. One more lock for each chain elects the node that protects it, which
also saves 31 of 32 nodes the lookups. The price is rounding: each node may waste most of one unit.

## The tenant rule

Origins are keyed by registry, repository and digest. That alone downloads a public base layer once for
every repository that uses it. So the pool also remembers the first repository on each registry, and a
tenant who can read one byte of the blob from both repositories gets a grant page. Writing
an ordinary origin then would pass one tenant's access on to everyone who can read the second
repository, on a registry that does not verify uploads, so the grant names the tenant.

## Following containerd

I expected OCI's rules to be enough, but containerd's source shows that it unpacks each upper layer into
an empty directory. So a lower layer's symbolic link `lib -> usr/lib` is replaced, not followed, by an
upper `lib/x`; a directory after its own whiteout is not opaque; and a hard link cannot reach a lower
layer. The merge builds the same per-layer directories in memory and then overlays them.

libarchive and Go's reader disagree on a hard link whose header states a size: after any PAX header,
libarchive skips that many bytes of the following entries, and Go skips none. The reader restarts the
parser after such a link.

Limits on entries and bytes did not bound the work. A layer of 2,000 paths with 2,000 components each
implies 4 million directories, each looked up in every lower layer; and 40 links of 1,600 components
can stand in front of every entry. The merge now counts the components that it visits. libarchive also
keeps a sparse file's whole map in memory, so the bytes of one entry's headers are limited too.

# Growing the pool and the node count

## Problem

A 33rd node or a larger pool took an export, a stop and an import, which killed the containers. The geometry was in the
header, every process copied it at its start, and the trailer marked the end of the file.

## Size

| Option | Verdict |
|---|---|
| A sparse file of the largest size | Rejected on paper. A device is smaller than that, and a pool is fully allocated |
| The trailer stays, and new segments follow it | Rejected on paper. File positions would have a gap, also for zero-copy extents |
| The command extends the file | Rejected on paper. Over TCP it runs on another machine, and a paused command could write after its fence |
| A new request in each transport | Rejected on paper: three protocols, each with progress and errors |
| A request in a control word, which the executor's storage thread polls | **Built.** No transport changed, and a successor finds the request again |
| Rewriting the header's geometry | Rejected on paper. It spans five lines, so a reader or a DAX host's failure could tear it |
| One checked word after the header | **Built** |
| Two phases with a grace period, as for index levels | Rejected on paper. Inspectors and audits hold no section |
| A reader that finds a slot beyond its size reloads the size | **Built.** The mutant `trust_known_pool_size` shows that it is needed |

Mappings cover the largest size from the start. That broke the documented address-space need: a 4 GiB pool no longer joined under a
limit of 15 GiB. A process with such a limit now maps the current size, and rejoins after a growth.

## Node count

Ports and rings exist for 16 times the nodes, which takes 88 KiB for each id. So no fabric knows of this growth, and it works on
several devices too. The lease scan skips the reserved ids. Recovery, `status` and the check for a peer still read all ports.

Applications had the ids directly after the nodes. A running one would have blocked a new node, so they now follow the reserved
ids. Keeping their numbers would have needed a mapping between ids and ports in every interface.

Wrong guesses:

- That transaction descriptors must grow too. Any node claims any descriptor, and an export polls all of them.
- That the rings always fit. The migration of a full device failed, and now reserves no ids there.
- That omitting the reload of the size in a rollback, or of the node count in a lease scan, would be a detectable mutant. Both
  survived 4,000 seeds, probably because the renewal before them has just loaded both words.

## Node ids

| Option | Verdict |
|---|---|
| A hash of the host name or the machine id | Rejected on paper. Clones share both, and pods change theirs |
| A claim that expires | Rejected. A host may be down for any time |
| A random token in the rack directory, and a claim word for each id | **Built** |

At first the nodes of `up` claimed their ids too. After `down --keep-pool` and `down`, the token was gone, and no node could take an id of
that pool file. They now claim none, and used ids count as taken while an unclaimed node runs.

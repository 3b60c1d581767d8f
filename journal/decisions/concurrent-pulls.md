# Many pulls at once

## Waiting

Each pull of a cold image ran four threads, and each thread held a session while it polled the load lock every
2 ms. 300 starts took all 1,024 sessions, so that the one real load could not store a page.

| Resource | Before | Now |
|---|---|---|
| Sessions | One for each waiting layer | One for the length of a poll |
| Threads | Four for each pull | Identical pulls wait for the first. If its client leaves, the next takes over |
| Polls of the pool | 500/s for each waiting layer | 5,000/s for the node, however many wait |
| Load permits | Each waiter took and released the rack's lock every 50 ms | A released permit is handed to a waiter |
| Registry connections | One for each pull | Eight for identical pulls |

Joining a manifest request in flight would be wrong: a pull that follows a push could get the old version. A pull
uses only an answer whose request was sent after it began. With one such request at a time, two simultaneous
starts would take two round trips; with eight they take one.

## The burst after the download

With the waiting fixed, 1,000 starts of a cold 1.8 GB image all succeeded, but took 16.9 s against 3.9 s for 30, on a
busy machine. The node process had 3% of the profile. Most was in runc's system calls, led by `chroot_fs_refs`:
`pivot_root` visits every thread of the machine under a global lock, and 1,000 runc processes have many.

`rackpool run` now starts at most one container for each core at a time, for each tenant and image, so no other start
queues behind a burst. In a trial with the limit in the client, 1,000 warm starts took 14.9 s all at once, and 7.8 s and
19.7 s with 32 at a time. The machine was too busy for that to show a gain, so the limit rests on the profile.

## One layer in several repositories

The lock was per repository, so eight repositories with a common layer downloaded it eight times when they started
together, and once when they started in turn.

| Option | Verdict |
|---|---|
| A lock for each blob | A tenant who may not read the first repository would wait, and then download anyway |
| A further lock for each tenant and blob | Misses two tenants with access to the same repositories |
| **The loader names its repository while it holds that repository's lock; who can read it waits for that lock** | Chosen |

## Small images with large tables

A 70 kB layer can hold 500 MB of names, within every limit for one layer.

Reserving each load's worst case would allow two loads at a time. Making a load wait for memory could block it behind
a slow registry. So a load is charged as it grows, has 16 MiB that nobody can take, and is refused beyond the node's
budget. A limit of 32 MiB plus 100 times the compressed bytes makes the refusal early. It counts the bytes that have
arrived, since a manifest can claim any size.

| Input, one run each | Result | Node's peak memory |
|---|---|---|
| 0.9 MB in 16 layers of long names | Refused in 0.26 s | 159 MiB |
| 16 tenants pull 57 kB of long names each | Refused in 1.2 s | 911 MiB |
| 16 tenants pull 16 kB with 3.8M implied directories | Refused in 2.8 s | 660 MiB |
| A sparse file of 255 GiB; of 50 GiB | Refused in 0.02 s; loaded in 0.18 s | 39 MiB; 165 MiB |

## Deleting files

Deletion took a lock exclusively that every pull held shared, and gave up if it was busy, so a busy node never deleted
credentials or tables. A pull or a chain now holds only its own tables.

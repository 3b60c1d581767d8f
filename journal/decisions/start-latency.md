# The fixed latency of a start

## Problem

A node's very first start took 35 to 85 ms longer than its later first starts, with no more processor time.
`strace` stretched every step, so the times below come from a preloaded library that logs the clock at a few
calls. The image has 6 GB and 17 layers, and the machine had other work.

| Step, in ms | Very first start | First start | Second start |
|---|---|---|---|
| Starting the command | 4.5 | 4.7 | 4.4 |
| Opening the image services | 4 | | |
| The manifest | 3 | 3 | 3 |
| Copying the tree tables from the pool | 13 | 11.5 | |
| Hashing them for the manifest check, since removed | 6 | 5.6 | |
| The FUSE mount, the namespaces and the keeper | 3 | | |
| Mounting the layers, on four threads | 6.5 | 6 | |
| The container's namespace and overlay | 3 | 4 | 4 |

That explained only 10 ms of the difference.

## The cause

Sampling the kernel stacks of blocked threads found the rest. The replay process opens up to 512 files, so
its descriptor table doubled three times. In a process with several threads, `expand_files` waits for an RCU
grace period, and every thread that opens a file waits for it: 91 ms in all, as the mean of four starts. The
table is now enlarged before the first thread, in the node process too.

## Other changes

| Change | Gain |
|---|---|
| The first FUSE mount is made beside the first pull | Up to 3 ms, once |
| A pull for a pod mounts the image and replays its trace beside containerd's own pull | Pull and first start in 518 ms (467 to 603) instead of 628 ms (556 to 785): 7 of each in turn, at a load average of 160 |

## Left as it is

- Setting everything up when the node starts would gain another 6 ms once, but would give each of 1,000
  nodes two more processes and a mount of the host.
- A helper's launch takes 1 to 1.5 ms, which is not worth a protocol with a resident helper.
- Each snapshot record is synchronised twice. Deferring that could leave containerd with a snapshot that a
  power loss has removed from the node, and its image unusable.
- The limit of one start for each processor had no effect: it opened a directory for writing, and ignored the
  failure. It was deleted.

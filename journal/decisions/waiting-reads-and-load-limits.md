# Limits on waiting reads and on layer loads

Both must bound a node's resources without letting one tenant's slow registry block another tenant.

## Reads that wait

### Problem

The kernel allows a mount 16,384 unanswered read-ahead requests, so a tenant's queue was capped at 4,096 and
every further read got `EIO` at once: also the read that a process was blocked in, seconds into an
outage that it should have outlasted. The timeout also began at the dequeue. With a 2 s timeout, 640
reads on 16 threads took 80 s to fail.

### Options

| Option | Verdict |
|---|---|
| A higher cap | The kernel's counter has 16 bits, and `posix_fadvise` reaches any cap |
| Refuse only requests of several pages | Read-ahead of single pages is the very case that filled the queue |
| Refuse once, and accept the kernel's repeat | A direct read has no repeat, and a second `posix_fadvise` looks like one |
| Turn off `FUSE_CAP_ASYNC_READ` | Needs no cap, but ends read-ahead's overlap for every start. Not measured |
| **Drop what provably blocks no thread** | Chosen |

An earlier review had dismissed "one request for each thread" because threads can be created and ended
without limit. But a thread cannot end while it waits for a reply, so the requests of ended threads are
read-ahead too. Whenever a queue has grown by 1,024, it keeps only the latest request of each live thread.
What remains is bounded by the tenant's threads, and it now takes 16 tenants, not 4, to fill the kernel's counter.

`FUSE_CAP_ASYNC_DIO` had to go: with it one thread has many direct reads in flight, and the kernel does
not repeat them. A direct read above 1 MiB is now served in sequence.

### The timeout

Failing every read that has been queued for longer than the timeout would fail those behind a slow but
working download. Giving each one attempt would drain the queue at 16 reads per 75 s against a
registry that drops packets. So an expired read fails without an attempt only if its chain's latest attempt
failed after its arrival. The 640 reads now fail within 4 s, the rack's start included.

## Layer loads

Each pull ran four loads of about 150 MiB, and a node accepts 768 commands.

| Option | Verdict |
|---|---|
| One semaphore for the node | A tenant with a slow registry holds all of it |
| A limit for each tenant | No bound for the node |
| **8 shared permits, and one more for each of up to 56 tenants** | Chosen. A load on a reserved permit has no speculation, which is most of the memory: a 210 MB layer peaked at 35 MiB without it and 88 MiB with it |

A permit is tried while the rack's load lock is held, and the lock is released if there is none. Waiting
under the lock would block other nodes that could load the layer; taking the permit first would spend it on
waiting for another node.

Merges wait for no registry, so a plain semaphore of 4 bounds them. The cap counts loads, not bytes: a
layer's entries and its zstd window come on top, within the limits of a layer.

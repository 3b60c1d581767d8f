# Keeping a FUSE mount alive when its daemon is killed

## Problem

When the last descriptor of `/dev/fuse` closes, the kernel aborts the mount and every container on it
gets `ENOTCONN` for good. Holding the descriptor elsewhere is not enough: a request that the dead
daemon had read stays on the kernel's processing list, nobody answers it, and its caller cannot even
be killed.

## Who holds the descriptor

| Option | Verdict |
|---|---|
| `rackpool run` | Nothing holds it for `rackpool mount` or containerd |
| systemd's descriptor store | Only under systemd; `rackpool up` has no supervisor |
| The daemon forks | Keeps a copy of the daemon's memory, and is unsafe with threads |
| A small program per mounted node | Chosen. An idle node has none, so 1,000 nodes cost nothing |

The keeper first was to sleep in `poll` on the device, to exit at the unmount. The kernel wakes every
poller of the device for each request, so it checks once a second instead.

## Requests in flight

| Option | Verdict |
|---|---|
| `FUSE_NOTIFY_RESEND` | Linux 6.9 and later only; Debian 12 has 6.1 |
| A cloned descriptor per daemon | Closing it fails its requests with `ECONNABORTED`: an error in the container, not a delay |
| Read, then copy the request to a journal | A SIGKILL between the two loses the request |
| `read` directly into shared memory that the keeper holds | Chosen |

The last has no window, because the kernel copies a request before it counts it as delivered. It also
costs no copy and works on every kernel, so the resend notification is not used at all: one path, and
the tests cover it. Replaying too much is harmless, since requests change nothing and a second reply
gets `ENOENT`. The same replay of the saved `INIT` restores libfuse's state.

The journal is a memory file and its first pages are touched in advance. A page fault inside `read`
fails once SIGKILL is pending, and the kernel would then end the request with `EIO`. A journal on disk
would take such a fault after each write-back.

No handler keeps state. `OPEN` and `OPENDIR` get `ENOSYS`, a directory position is an index into a
sorted array, and an inode number is the tree's first number plus the chain's own number. Trees get
dense ranges, not `tree << 32`, so that `st_ino` stays small.

## Mistakes

- The first version sent `FUSE_NOTIFY_INVAL_ENTRY` from the daemon when it detached a tree. That
  takes the root's inode lock, which a pending lookup holds. A daemon killed at that moment would
  wait for its own reply for ever and keep its process lock, so that no successor could start. It was
  found by reasoning, not by a test. The rule now is that the daemon makes no call that can wait for
  the mount; a short-lived process sends the notification. The same rule excludes
  `FUSE_NOTIFY_STORE`, which waits for page locks.
- `rackpool down` first aborted the mount and then killed the containers. A test's shell script got
  errors from two commands in between, carried on, and exited with 0. The order is now: send SIGKILL,
  abort, wait.
- The first eviction test pulled a second image of 2.5 times the pool and expected a refetch. None
  came: the running container's pages outlived the scan. The test now fills the pool with values.

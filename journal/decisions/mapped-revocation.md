# Revocation and liveness on the mapped file

## Revocation

Revocation takes four steps: `revoking`, `SIGURG` to each registered thread,
`MEMBARRIER_CMD_GLOBAL_EXPEDITED`, `revoked`. `tests/fabric/revocation_test.cc` runs three storing
threads that start with all signals blocked.

| Method | Result |
|---|---|
| Flag only, victim stopped | A late store within the first 20 trials |
| Signals and `membarrier`, victim stopped | 0 of 300 |
| The same, victim running | 0 of 300 |

Further details:

- **A stale thread must not overwrite its successor's registration.** A thread of a revoked
  incarnation that never registered was never signalled, so its mapping is still live when it
  registers late. Each slot therefore holds the incarnation and changes only by compare-exchange to
  a higher one.
- **A revoked revoker must not revoke anybody.** `revoking` is written through the node's own
  mapping, which its own revocation replaces. `revoked` is written through a second mapping, so that
  a node can finish revoking itself.
- **The permission check and the store are two steps too.** A wild store could pass the check, the
  node could give up the segment, and the store could land in the next owner's. Wild stores and
  permission changes of one node share a mutex. Ordinary write-backs need none: a segment is given
  up only after its flushes are complete.

## Is the previous holder of a port alive?

| Option | Problem |
|---|---|
| `kill(pid, 0)` | True for a zombie and for a reused pid. With no other node to fence it, the port is never free |
| A POSIX record lock | Released by any `close` of the file in the process |
| A lock on an open file description, through a descriptor | Inherited by `fork` |
| The same lock, held only by the `MADV_DONTFORK` mapping | Chosen |

The lock on byte `incarnation` also excludes concurrent attaches, and shared locks on a byte per pid
namespace detect a mixed rack without storing anything that could go stale.

**It was not enough.** I assumed that a process's mappings are gone when `waitpid` returns. On Linux
7.3 those of a multi-threaded process were released 20 to 55 ms later, and an immediate restart
failed with "already attached" in 30 of 30 trials. My test had missed it because its holder had one
thread. Attach now also asks a pidfd whether the holder has exited. The pool process had the same
defect in its exclusive lock, which is now on a description that is not mapped.

## Lost memory

A truncated file raises `SIGBUS`. The handler replaces the mapping as a revocation does, so the
node reads an unused port and knows that it is detached. A file on a disk is worse: after a power
loss it holds any mix of old and new pages under a valid header, and would serve old values. The
first writer therefore records the kernel's boot id, and only an orderly exit of the pool process
clears it.

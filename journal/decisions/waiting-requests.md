# Requests that wait

## Problem

800 `rackpool lock` waiters used all 768 control connections of a node, and `get` then failed. 1,024 waiting
threads did the same to the sessions. Raising a limit only moves the failure, so each fixed pool was removed
or shared out.

| Pool | Now |
|---|---|
| 1,024 sessions | A list that grows. The agent walks it without a lock |
| 768 control connections | Slots from the descriptor limit. A client without one is told to retry, and waits in its own process |
| 256 connections of a TCP link | Handed over in order of arrival. Before, a thread that released one could take it again ahead of the waiters, whose timeout then detached the node |
| The pool process's descriptors | Each link is told its share when it opens |
| 4,095 threads that a revoker signals | With a full table it signals every thread of the process |
| Polls of the pool | Each waiter made an attempt every 100 ms, to check its client. Now only the first waiter of a lock polls, and more slowly the more locks its node polls |

## Sharing the slots

An event loop without threads was rejected: each waiter would still hold a descriptor, and the image handlers block
anyway. The slots are shared as a switch shares its buffer. A group may hold a multiple of what is still free, so no
group takes the last slot and no limit has to guess the number of groups.

The first version limited each operation, tenant and subject separately. The test with 20 contended locks hung: together
they filled the tenant's share, and a request for a free lock of that tenant waited behind them. A request for a new subject now
has a higher threshold than one for a subject that already has requests.

A tenant that holds or waits for about 1,900 different locks on one node still delays its own further `lock` commands there.

# A paused tail that takes over delayed every expiry by its pause

**Found by** the model-run test of the fixes for expiry. It is a regression of [the executor's clock](../decisions/executor-clock.md)
(b97e8e55): release 0.3.0 showed it in 0 of 6 attempts.

**Promise.** A value expires at most 1 s late unless the executor's uptime stops. Here no uptime stops, and no virtual machine is paused.

**How it showed.** Three devices had their own host names. The root shard's tail got `SIGSTOP`, the head died 0.1 s later, and the tail resumed after 4 s.
A value was then readable 3.5 to 4.1 s late, and 6.1 s late after a pause of 6 s. It needs a record in flight, so each run made up to four attempts, and 4 of 5
completed runs showed it. On a loaded machine, the pause can exclude the tail first.

**Cause.** `ExecutorClock::adopt_line` subtracted the uptime at which the tail processed the record, which had waited in its socket.

**Fix.** The tail counts from the record's arrival, which never precedes its time.

- Over TCP, the kernel reports for how long the socket has received no data. That is a lower bound of the record's age. It is in jiffies, which can lag, so 250 ms of it do not count.
- The head's probes also count as data. So a head whose tail is silent sends the current time every 100 ms.
- Devices that share memory run on one machine. They now share the head's offset even if their host names differ, unless their time namespaces do.
- A tail that feeds a joiner adds its own line to the record.

| Rejected option | Why |
|---|---|
| `SO_TIMESTAMP` | It is a wall clock, so a step would make values expire early |
| The tail keeps its own estimate after it has noticed a pause | The head's uptime may have stopped during that pause, and values would expire early |
| The tail ignores a time that the head cannot have returned | It cannot tell whether its acknowledgement has arrived, and a repeated request gets the stored result |

**Result.** Three runs each on three devices over TCP, with a pause of 4 s: values were 4.1, 4.1 and 0 s late before the fix, and 0.33, 0.15 and 0 s after it.

**What is forced.** The delay until the record reaches the tail's host, as [before](../decisions/executor-clock.md#late-is-forced).

**Cost.** One system call for each record with a time at a tail over TCP.

**Tests.** `TimeFailoverTest.PauseOfATailThatTakesOverDelaysNoExpiry`, `PausedTailReceivesTheTimeUntilItsHeadDies` and `SocketCallsTest`.

**What remains (V9).** The review of the fixes, a model-run test, killed and restarted random devices about 54 times while it paused others, on hosts with
different uptimes. Values were then readable 1.76 and 2.25 s late, against 4 ms without the pauses and 1 ms with 0.3.0. `measure_min_silence` subtracts
250 ms for the lag of the kernel's jiffies, and a tail that takes over keeps that deficit. A measured margin was not tried.

V9 has no test, because a single takeover did not show it reliably. The attempt paused the root's tail and the third device, so that etcd could exclude neither, started a put
with an expiry, killed the head 0.7 s later, and resumed both after another 0.7 s. Three runs lost under 6 ms. With 0.7 s of idleness before the pauses, so that the node's sample of the time was stale,
one run lost 0.33 s and one under 4 ms. In the third, a wait of 30 s timed out, probably that for the next successful put; with all three devices faulted, its cause was not examined.

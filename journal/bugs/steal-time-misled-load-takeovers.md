# On busy cores, loads were taken over late, or needlessly (I9)

**Found by** CI at 21 to 36% steal time: `test_healthy_node_waits_at_most_2_s_for_a_slow_loader[link-tcp]` waited 2.6 s, and two tests of
`StarvedLoaderTest` failed under the thread sanitizer. Real-time threads that took 40% of three cores, in bursts of up to 150 ms, repeated it.

| Cause | Fix |
|---|---|
| Each window of 600 ms was judged alone, so a long wait on busy cores met two high measurements in a row sooner or later | The measurements of a wait are averaged. The waiter needs a margin that grows with its contention, and falls with the root of their number |
| A window was 120 steps, which a stalled waiter takes longer for, and a stall of 200 ms restarted it | It is 600 ms with at least 40 steps. Only a time without any wait restarts it |
| The thread that measured its own lateness also waited for the pool, so over TCP a stop inside a round trip counted as credit | `ProcessorMeter` has a thread that only sleeps. That deletes both limits on a step's credit |
| A holder with a link of 50 ms got full credit in the pause before each batch, which spoiled one or two windows | A transfer counts for 16 further round trips |

| Wait over TCP with that modelled steal time | Slow link | Starved processor |
|---|---|---|
| Before | 2.04, 2.11, 2.99, 3.42 s | 1.06, 1.10, 1.47 s, and over 10 s |
| Without the last fix, 6 runs each | 1.34 to 1.39 s, and 2.60 s | 0.74 to 0.92 s |
| With it, but blind to transfers between two steps, 5 runs each | 1.33 to 1.40 s | 0.71 to 0.77 s |
| After, 6 runs | 0.70 to 0.79 s | Not timed |

**Rejected without a run:** a rule that uses only the holder's progress. A slow registry and a starved holder show the same progress, and only the
second may be taken over. The comparison remains statistical: a holder that is stalled for most of 600 ms while its waiter runs is taken over.

**Tests.** `StarvedLoader` replaces `StarvedLoaderTest`, whose models of a processor ran in real time, so that the host's load added to them. It has the
same six cases in the simulator, with equal or longer times without a takeover, and three new ones. The expected failure passed in real time before it
moved. Three cases fail without the fix: `WaiterOnBusyCoresDoesNotTakeOverAfterTwoHighMeasurements`, `HolderThatIsStoppedInsideItsStepsIsTakenOver` and
`WaiterThatIsStoppedInBurstsTakesOverWithinTwoSeconds`. `test_slow_loader.py` is unchanged, and passed twice under the modelled steal time.

**Cost.** One more thread in a process that loads pages, which wakes every 5 ms during a load or a wait. A waiter with 45% of a core that is five times
faster took 2.5 s for a takeover instead of about 1.4 s. By the rule, a holder whose link takes about 15 ms, instead of 25 ms, can lose its load to a
node with a fast link even if the registry limits both.

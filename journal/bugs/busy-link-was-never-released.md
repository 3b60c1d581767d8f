# A link that was busy at its fence was never released

**Found by** a model-run reading of the fix in [fenced-tcp-sessions-kept-sockets.md](fenced-tcp-sessions-kept-sockets.md).

**Symptom.** A fenced session of a node that joined by address could keep its sockets until the next fence.

**Cause.** The release skips a connection that a round trip holds. The supervisor repeats it when it next runs, but without a rack
directory to watch, it slept after a successful rejoin.

**Fix.** It runs every 100 ms until each fenced link is released.

**Test.** `LinkReleaseTest.FailedReleaseIsRepeatedAfterTheRejoin`.

**Cost.** None once the links are released.

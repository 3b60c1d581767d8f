# A lost page of a thread table let a revoked node store

**Found** as a lead of a model-run test, and reproduced in the fabric's tests.

**How it showed.** After one page of a paused node's thread table was zeroed, its port became `revoked` although its threads got no signal.
A store landed after the revocation in 1 of 20 trials.

**Cause.** A zero slot ends the list of threads, so a lost page read as a shorter list.

**Fix.** A process id of zero shows that the first page is lost. The revocation then completes only once the incarnation's file lock is free, as after a
refused signal. The loss of a later page cannot be seen, so a process that has filled the first page gets the signal on every thread.

**Tests.** `RevocationTest.LostThreadTableDelaysTheRevocationUntilTheNodeHasEnded` and `RevocationTest.ThreadInALostPageOfTheThreadTableIsStopped`.

**Cost.** After such a loss, each node that tries to fence the paused one detaches itself, until that one resumes or dies. With protection keys, a fence
signals all threads of a process once 511 have used sessions, instead of 4,095.

# A stray store could cut another node's link

**Found by** the review of the journal, a model-run test.

**How it showed.** One pointer value, stored into node 1's fault state, fenced that node until `fault heal`, also across its restart.

**Cause.** Every node of a `file` pool mapped all fault states, line queues and thread tables writable, twice and with no protection key. By reading, a damaged process id in a thread
table would also have made a revocation succeed without signalling anyone.

**Fix.** Those pages are read-only. A thread makes its own node's table writable while it registers, and an injection does the same for one page of fault states. `pwrite` was
rejected for the table: a paused thread of an old incarnation would overwrite its successor's slot, which the compare-exchange prevents. A protection key alone would not help the processors without one.

With an emulated latency, the line queues stay writable, and with them up to 63 fault states on their first page. That setting is for measurements.

**Test.** `PageProtectionTest.FaultStatesAndThreadTablesAreReadOnly`.

**Still open.** The port words and the change count. They need atomic changes at times when a thread must not wait for the address space's lock, as in a fence, so `mprotect` does not do for them.

**Cost.** Two `mprotect` calls for each thread and incarnation. It was not timed.

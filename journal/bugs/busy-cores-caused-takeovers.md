# Nodes on busy cores took each other's loads over

**Found by** the model-run measurements in [slow-loaders.md](../decisions/slow-loaders.md).

**Symptom.** Eight TCP nodes pulled 12 layers of 16 MiB on two cores beside three busy loops. In 2 of 44 runs they downloaded 1.17 and 1.33 times the bytes.

**Cause.** One window of 600 ms decided a takeover, and the credits of equally starved nodes vary by more than the factor of 3. In the one traced
takeover, a waiter with 30% of a core had 177 ms of credit against the holder's 47 ms.

**Fix.** A waiter with under three quarters of a core needs a factor of 6 in processor and round-trip credit, or two slow windows in a row.
None of 72 runs then downloaded a layer twice. Their trace has 6 slow windows, each of which would have been a takeover. Two in a row remain possible.

**Tests.** `WaiterOnBusyCoresTakesOverOnlyIfItStaysThreeTimesFaster` and `WaiterOnBusyCoresThatStaysFiveTimesFasterTakesOver` of `StarvedLoaderTest`.

**Cost.** Such a waiter takes a load over one window later, about 0.7 s.

## A stalled loader must be taken over

`page_cache::read` loads a page again if its first loader has not returned after 10 s, which `test_page_is_loaded_once_while_its_loader_stalls` shows.
The loader is the application's function, which the library cannot cancel, and its node keeps its lease. At any time, a loader that will
never return looks the same as one that will return a moment later. A waiter that never loads is blocked for ever by the first, and
one that loads repeats the second's work. No implementation thus keeps both the single load and the promised takeover after 10 s.

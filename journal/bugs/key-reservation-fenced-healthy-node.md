# A slow node's key reservation got a healthy node fenced

**Found by** the test of the core's fixes, a model-run test.

**How it showed.** An application called `put_batch` of 16 keys in a read section, after `find`. Beside slow nodes that published those keys
atomically, the call took over a second, and its node was fenced.

**Cause.** Each write waited up to 125 ms for another node's `KeyReservation`. The waits added up in a section that cannot be renewed.

**Fix.** A section that retains references ignores reservations. One wait for each section was the other option, but it needs more state,
and still lets the section interrupt the owner.

**Test.** `Starvation.SectionWithReferencesDoesNotWaitForReservation`.

**Cost.** Writes in such sections can starve a slow writer of the same keys, as in 0.2.0.

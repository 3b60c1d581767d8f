# A lost page of transaction descriptors tore an atomic publish in an export

**Found by** the test of clients' histories, a model-run test. Reading the code found the other three rows.

**Symptom.** `export` exited with 0, and its backup held half an atomic publish.

**Cause and fix.** Zero was valid in four words of the table:

| Zero | Was read as | Now |
|---|---|---|
| A status, for an export | No commit | The export keeps a non-zero acknowledgement in each descriptor, and fails with `unavailable` on a zero. Writers skip a last descriptor that ends in a page without a status line |
| A status, for a writer | Serial number 0, so that a marker could recur | The first serial number is random |
| The end of an entry that spans two pages | An absent key | The key reads as `corrupt` |
| The commit count | No commit during a `get_batch`, if it equalled the cached count | Zero proves nothing, and the first commit adds a random number |

**Tests.** `LostDescriptorTest`.

**Cost.** The first export changes a word in each descriptor. An export loads two more words for each commit, in the same round trip.

**Limits.** A writer of 0.2.0 still claims the last descriptor. The overwrite counts have no such rule: a `get_batch` can accept a torn pass if a
commit, a plain write over one of its keys and the loss of the counts all happen during that pass.

# The headers and the manual contradicted each other

**Found by** the listing of the promises, a model-run review.

**Symptom and cause.** Changes to TLS on loopback, drafts, lock extensions, the key quota, takeovers and degraded nodes had updated one of two texts.

**Fix.** The headers, the tests' index and the changelog now say what the manual and the code do.

**Still open.** Over TCP, an open read section is fenced after 1.5 s, although `session.h` says `renew_deadline`. That is a bug of the code.

A model-run review found that some of these edits, and three others, had weakened a promise to match the code: on a stall of all nodes,
slow networks, zero-copy memory, single loads, the timeout of `lock`, `--no-trace` and cleanly stopped hosts. The promises are restored,
and the README lists each difference as a known issue.

**Test and cost.** `test_known_issues_deadlines.py` has the expected failures that were missing. No behaviour changed.

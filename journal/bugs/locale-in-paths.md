# A locale with digit grouping let a fenced node overwrite a saved value

**Found by** the second history check, a model-run test.

**How it showed.** An application with such a global locale and over 4,095 threads was paused in a put and fenced. 13 threads got no signal, and one finished its
copy into a segment that another tenant had reused.

**Cause.** `concatenate` used the global locale, so the revocation listed `/proc/2,001/task`, and took its absence for an exited process.

**Fix.** `concatenate` uses the classic locale. It builds every path and message of the library that has a number.

**Test.** `LocaleTest`. The script that showed it passes.

**Cost.** None measured; no lookup or put calls it.

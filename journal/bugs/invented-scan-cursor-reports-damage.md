# `SCAN` with an invented odd cursor replies `CORRUPT` in an intact pool

**Found by** the model-run work on the fixes for the gateway. **The fix is open** (V8).

**How it showed.** A scan that starts at an odd cursor, which no `SCAN` has returned, ends with `CORRUPT`, although `rackpool check` has nothing to list.
Scans that start at 0 and pass each returned cursor on are not affected.

**Cause.** A cursor of `Session::resume_scan` is twice the next bucket, plus one once damage has been found. Nothing distinguishes an invented cursor from a returned one.

**Fix idea, not tried.** Mark damage with a pattern of several high bits that depends on the pool, and treat any other cursor as a position.

**Test:** `test_scan_with_an_invented_cursor_reports_no_damage`, an expected failure.

# `SCAN` with an invented odd cursor replies `CORRUPT` in an intact pool

**Found by** the model-run work on the fixes for the gateway. It was V8.

**How it showed.** A scan that starts at an odd cursor, which no `SCAN` has returned, ends with `CORRUPT`, although `rackpool check` has nothing to list.
Scans that start at 0 and pass each returned cursor on are not affected.

**Cause.** A cursor of `Session::resume_scan` is twice the next bucket, plus one once damage has been found. Nothing distinguishes an invented cursor from a returned one.

**Fix.** A cursor that follows damage also has a check of its bucket in bits 40 to 52, and any other cursor is a position. It stays below 2^53, because some
JavaScript clients keep it in a double. A scan that moves from a node of 0.3.0 to a newer one forgets the damage that the first has found.

**Test:** `test_scan_with_an_invented_cursor_reports_no_damage`.

# Writes after `find` starved a slow node

**Found** as a limit of [the key reservation](slow-writer-starved.md).

**How it showed.** With round trips of 20 ms, `erase` never returned while another node found and overwrote the key in one read section every millisecond.

**Cause.** A section with a view cannot be renewed, so its writes ignored the reservation.

**Fix.** Such a write still proceeds, but its session waits for the reservation when the outermost section has ended. Returning `timeout` instead would fail
writes of unrelated keys that match the filter.

**Test.** `test_erase_returns_on_slow_node_beside_writes_after_find`.

**Cost.** The end of that section waits for up to half of `renew_deadline`.

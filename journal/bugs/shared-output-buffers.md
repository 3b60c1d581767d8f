# Lookups that share an output read as corrupt

**Found by** the second history check, a model-run test.

**How it showed.** A batch read two intact values of 100 kB into one buffer. Over TCP and with the adversarial cache the first was `corrupt`, and such a page was erased.

**Cause.** Those ports hash the outputs after all loads, and the second load had overwritten the first.

**Fix.** A request that fails its checksum and overlaps another is read again alone. Refusing overlaps would have cost every batch a comparison, and broken
programs that work on the other ports. Repeating every failed request would have added round trips for real damage.

**Test.** `UnusualArgumentsTest.LookupsThatShareAnOutputReportNoDamage`.

**Cost.** One more round trip for each such lookup.

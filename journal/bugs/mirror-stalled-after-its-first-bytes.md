# A mirror that stalled after its first bytes had no fallback

**Found by** the test of registries and images, a model-run test. The mirror sent 4 KiB of each range and stalled, and
the registry worked. A read got `EIO` after 120 s, and a pull still ran after 240 s.

**Cause.** Any delivered byte reset the count of failed attempts, so a mirror's one attempt became up to 1,000.

**Fix.** After a stall the transfer continues at the next endpoint, whatever the attempt has delivered. If no other
endpoint completes it, the endpoints that made progress resume it in turns.

**Test.** `TransferTest.ResumesAtRegistryAfterMirrorStallsWithProgress` and the test after it.

**Cost.** A connection that is lost after 2.5 s counts as a stall too, so the registry may serve the rest of a blob
that the mirror could have resumed.

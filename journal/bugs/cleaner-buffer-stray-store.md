# A stray store into the cleaner's buffer corrupted saved values

**Found by** the test of the core, a model-run test.

**Symptom.** An application stored zeros into its own heap while it overwrote its keys. 26 of another tenant's 300 older values became `corrupt`.

**Cause.** The cleaner read its sealed copies back and compared them with the private buffer that it had stored them from. Damage to that
buffer was on both sides of the comparison.

**Fix.** After the seal, the cleaner loads the source objects again, into another buffer, and compares the copies with that. On a mismatch
it links no copy. Checksums alone would not do, because an object that is already damaged must still be moved.

**Test.** `test_stray_store_into_cleaner_buffer_damages_no_saved_value`.

**Cost.** A moved byte is loaded three times instead of twice, with one more round trip for each batch. Each cleaner has a second buffer
of 1 to 2 MiB. It was not timed.

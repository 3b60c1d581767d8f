# The successor of a pool of several devices had lower fencing tokens

**Found by** the test of the core's histories.

**How it showed.** A pool of three devices was created while the clock was 600 s ahead. After the correction, the tokens of the next pool were lower.

**Cause.** Only the session of a pool file stored a bound on its tokens.

**Fix.** The device that fills the root shard stores a bound 10^9 above the first token.

**Cost.** One synchronised write at the creation. The bound is not renewed, so a counter that issues over 10^9 tokens relies on the clock again.

**Test.** `test_tokens_exceed_those_of_devices_whose_clock_was_ahead`.

# A session kept the pool mapped after `leave`

**Found by** the test of the core and the library.

**How it showed.** Under the documented address-space limit, a program that left while a session existed could not join again.

**Cause.** Only the supervisor released the mappings of earlier incarnations, and `leave` stops it.

**Fix.** `leave` releases them too, and retries for 100 ms while a call is in flight.

**Test.** `test_join_needs_three_mappings[file-join_again_with_address_space_limit]`.

**Cost.** `leave` takes up to 100 ms longer beside busy sessions. A call that lasts longer keeps its mappings until its session is destroyed.

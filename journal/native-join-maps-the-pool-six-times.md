# A native join maps the pool six times

**Found by** the test of the core and the library.

**How it showed.** With a pool of 8 GiB, `Node::join` failed under a limit of five pools plus 6 GiB. The manual promises three.

**Cause.** The fabric, the incarnation and the inspection link of the first lease each map the file twice, for loads and for stores.

**Open.** No fix was tried. The inspection link could share the fabric's mapping, whose second half needs only the request lines.

**Test.** `test_join_needs_three_mappings[native-join_with_address_space_limit]`, an expected failure.

**Cost.** None.

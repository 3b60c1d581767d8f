# During an outage, a tag ran the version before its last pull

**Found by** the test of registry outages.

**How it showed.** A node without the pool pulled version 2 of a tag. After its rejoin, an outage pull gave version 1 on every node.

**Cause.** The node could not replace the grant of the tag, and passed on only denials at its rejoin. A grant from a host whose clock was ahead was
not replaced either.

**Fix.** A node that fails to write the grant of a tag keeps a pending erase, on disk like a denial, which spares a grant of the same digest. A grant
that was read before the request is always older than the answer.

**Cost.** The tag has no grace until its next pull (I14).

**Test.** `test_tag_names_no_digest_that_a_cut_off_node_has_seen_replaced`.

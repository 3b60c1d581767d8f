# An image or a registry could direct requests at internal hosts

**Found by** the review of the journal. A layer's `urls` made the node send a chosen path and query to a host
that no setting named. Redirects and token realms could do the same.

**Cause.** Every HTTPS URL was permitted.

**Fix.** Addresses are public, private or local. No server can refer to a more internal one than its own, and
`urls` reach only public ones, unless the settings name the host. The check runs when libcurl opens the
socket, so DNS cannot answer the check and the connection differently. A list of permitted hosts was the other
option, but hosted registries redirect to storage hosts that change. A tenant can still name any host as its
registry, which yields requests under `/v2/`, and a proxy resolves names itself.

**Test.** `tests/system/test_registry_referrals.py` and
`DescriptorUrlTest.ReachesNoInternalHostEvenOverAnIdleConnection`. `DescriptorTest` now lists its loopback
storage servers in the settings.

**Cost.** Internal `urls`, and private storage behind a public registry, need a `[registry.hosts]` table.

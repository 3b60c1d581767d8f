# A proxy's address was taken for the registry's

**Found by** the test of the locks' and registries' fixes. A public registry on the proxy's port number could
redirect a node to loopback and private hosts. With a private proxy on port 443, public URLs of a layer were
refused as internal.

**Cause.** The address check counted a connection as direct if its port was the URL's.

**Fix.** The transport asks libcurl whether a proxy applies, with a transfer that may neither resolve a name nor
open a socket. A second implementation of `no_proxy` could have disagreed with libcurl's.

**Not changed.** A registry that only the proxy resolves counts as public, so it needs a `[registry.hosts]`
table to name a private token server in `no_proxy`. The node cannot tell it from a public registry that names
an internal service, and a local DNS query need not return what the proxy's did.

**Tests.** `test_proxy_on_the_port_of_a_registry_is_not_its_address` and
`test_name_behind_a_proxy_needs_settings_for_a_private_realm`.

**Cost.** One short-lived libcurl handle for each request to a host other than loopback.

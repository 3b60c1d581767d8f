# A `HOST:443` table did not apply to a redirect target

**Found by** reading the registry client. The redirect was refused as internal, even if it named `HOST:443`.

**Cause.** Tables and credentials were looked up by the authority without its default port.

**Fix.** The name with the port is looked up too, for internal addresses, plain HTTP and the credentials of a
redirect target.

**Test.** `test_table_with_the_default_port_permits_a_redirect`.

**Cost.** None.

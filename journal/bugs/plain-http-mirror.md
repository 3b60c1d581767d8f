# A remote mirror got a password over plain HTTP

**Found by** the test of the connectors. A mirror written as `http://HOST` received
`Authorization: Basic`, although `HOST` was not loopback and had no `allow_plain_http`.

**Cause.** `check_url_permitted` accepted an endpoint's own origin, whatever its scheme.

**Fix.** The endpoint's own origin needs the same permission as any other. The request fails with the
setting's name, and the next mirror or the registry is tried. Refusing the settings file was the other
option, but an upgraded node would then not start, and its containers' reads would hang.

**Test.** `HostPolicyTest.RemoteMirrorWithHttpSchemeNeedsPermission`.

**Cost.** Such a mirror is unused until it has `allow_plain_http`.

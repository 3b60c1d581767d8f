# A pod's pull secret hid the credentials of a mirror

**Found by** the test of the connectors. A mirror denied a pod with a valid secret, and served a pod without one.

**Cause.** The proxy read `snapshotter.auth_file` only for a pod without credentials.

**Fix.** The pod's secret replaces only the registry's entry of that file. No credential helper runs for such a pull,
and an unreadable file does not fail it. If the file supplies another host's credentials, refetches read it again, so
that they follow a new password of the mirror.

**Test.** `test_pod_secret_leaves_the_credentials_of_a_mirror`.

**Cost.** Those refetches try the file's credentials, which every tenant may use, before the pod's.

# A degraded node was unhealthy although its mirror worked

**Found by** the test of the connectors.

**Symptom.** A node without the pool answered 503 if the registry behind its mirror was unreachable, while it still started containers.

**Cause.** The probe asked for an absent blob through the ordinary request path, where the registry's outage replaces the mirror's 404.

**Fix.** `probe_registry` asks each endpoint once, and the first answer of any kind counts.

**Test.** `test_degraded_node_with_a_working_mirror_is_healthy` in `test_health_faults.py`.

**Cost.** None.

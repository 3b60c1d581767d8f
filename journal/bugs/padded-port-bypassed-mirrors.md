# A port with leading zeros bypassed a host's mirrors

**Found by** the model-run test of the services' fixes.

**Symptom.** A pull from `HOST:0443` reached the registry despite `fall_back_to_registry = false`.

**Cause.** Host settings were found by the port's text, but the connection uses its number.

**Fix.** The lookup of tables and certificate directories ignores leading zeros. References keep their spelling, because
stored records contain it.

**Tests.** `test_settings_apply_with_and_without_port_443`.

**Cost.** None.

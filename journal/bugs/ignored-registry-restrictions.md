# Restrictions on registries were silently ignored

**Found by** the model-run test of the operator's tools.

**Symptom.** A node contacted a registry despite `fall_back_to_registry = false`. The tables `"*"` and `"_default"` had no effect.

**Cause.** The setting applied only beside mirrors, and any text was accepted as a host's name.

**Fix.** Without mirrors, the setting fails each request for that registry. Commands refuse a table named `_default` or with a `*`.

**Test.** `test_registry_without_fallback_or_mirrors_is_not_contacted`, `test_wildcard_host_table_is_refused`.

**Cost.** After an upgrade, a command whose `--config` has such a table exits with 2 until it is removed. Saved node settings still load.

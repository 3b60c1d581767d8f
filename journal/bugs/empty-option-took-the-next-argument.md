# An empty option took the next argument

**Found by** the model-run test of the operator's tools.

**Symptom.** `import --tenant= --all-tenants FILE` saved the values for the tenant `--all-tenants`.

**Cause.** CLI11 treats `--name=` as `--name`.

**Fix.** `rackpool` exits with 2 for any such argument before `--`.

**Test.** `test_empty_option_value_does_not_consume_the_next_argument`.

**Cost.** None.

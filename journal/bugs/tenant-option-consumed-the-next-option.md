# --tenant took the next option as its value

**Found by** the model-run test of the fixes to the operator's tools.

**Symptom.** `import --tenant $EMPTY --all-tenants FILE` imported into the tenant `--all-tenants` and exited with 0.

**Cause.** CLI11 takes any argument as a required value.

**Fix.** Every command exits with 2 if the argument after `--tenant` starts with `--`.

**Test.** `test_tenant_option_does_not_consume_the_next_option`.

**Cost.** A tenant with such a name needs the form `--tenant=NAME`.

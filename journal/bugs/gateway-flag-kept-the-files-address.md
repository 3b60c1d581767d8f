# `--gateway-listen` kept the settings file's address

**Found by** the test of the gateway, a model-run test.

**Symptom.** With `listen = "0.0.0.0:PORT"` in the file and a Unix socket in the flag, the node served both.

**Cause.** A flag's value was appended to a list setting.

**Fix.** A flag clears the list first. Also, `0.0.0.0:P` and `[::]:P` can now be listed together: the second is then IPv6-only.

**Cost.** None.

**Test.** `test_flag_replaces_the_addresses_of_the_settings_file`.

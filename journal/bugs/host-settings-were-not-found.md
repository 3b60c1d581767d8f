# A host's settings were ignored for a referral or with port 443

**Found by** a model-run review of the code.

**Symptom.** A pull failed with a certificate error although its redirect target or token server had a `ca_file`. A
reference with `HOST:443` used neither the `ca_file` nor the mirrors of `HOST`, nor the reverse.

**Cause.** Only the endpoint's table was read, under the name as the reference spelt it.

**Fix.** A request also trusts the authorities of its target. It never presents that host's client certificate, with
which any registry could obtain the host's tokens. Mirrors and TLS files come from the other spelling if a name has no
table or directory. `allow_plain_http` and credentials still need the exact name.

**Tests.** `test_ca_file_of_a_referral_target_is_used` and `test_settings_apply_with_and_without_port_443`.

**Cost.** A request to another host also lists that host's certificate directory.

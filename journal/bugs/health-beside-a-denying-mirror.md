# `/healthz` gave 200 beside a mirror that denied every request

**Found by** a model-run review of the code.

**Symptom.** A node without its pool and its registry stayed healthy because the mirror answered 401.

**Cause.** The probe was anonymous, and counted a refusal as an answer.

**Fix.** A mirror must grant one of the latest images: anonymously, with the pull's credentials, or with the current
`auths` of its authentication file.

**Tests.** `test_mirror_replaces_a_registry_only_if_it_grants_access`.

**Cost.** A degraded node repeats rejected credentials once a minute for each of up to 8 repositories.

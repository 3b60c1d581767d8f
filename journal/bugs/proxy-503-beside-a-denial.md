# Behind a proxy, another service's 401 ended a plain registry's retries

**Found by** a model-run review of the code.

**Symptom.** After one 503 at port 80, a pull with credentials failed if another service at port 443 answered 401.

**Cause.** The denial ended all attempts, so that a wrong password is not repeated.

**Fix.** The remaining attempts go to port 80 alone. The denial is reported if its outage outlasts them.

**Tests.** `test_error_at_port_443_does_not_end_retries` and
`test_denial_at_port_443_does_not_end_a_mirrors_retries`.

**Cost.** Behind a proxy, a wrong password for a TLS registry with `allow_plain_http` is reported only after the
retries.

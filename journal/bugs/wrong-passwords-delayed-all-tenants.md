# Wrong passwords delayed every tenant's `AUTH`

**Found by** the test of the gateway, a model-run test.

**Symptom.** Beside 2,500 connections that pipelined wrong passwords, a valid `AUTH` took 11 s, and those connections outlived their 10 s.

**Cause.** Each iteration of the accepting loop ran one `AUTH` of every connection, with round trips for each. The timeout counts sweeps,
and an iteration has at most one.

**Fix.** That loop ends its round after 1 ms, and serves the connections without a failed `AUTH` first. That alone left a valid `AUTH` behind the
first attempts of all others, for 10.9 s on a busy machine. So one read of a tenant's tokens also serves every request that arrived before it. Closing a connection after a few
failures would differ from Redis, and a reconnection would evade it.

**Cost.** None measured.

**Test.** `test_wrong_passwords_delay_no_valid_one_and_time_out`.

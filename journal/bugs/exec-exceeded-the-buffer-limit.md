# One `EXEC` took gigabytes

**Found by** the test of the gateway, a model-run test.

**Symptom.** 1,400,000 times `INCRBYFLOAT k 1e600` in one transaction took over 1.5 GiB, with `max_buffer_size` at 512 MiB.

**Cause.** The commands kept running after the reply had exceeded its limit. Each kept its result twice, and neither copy was charged.

**Fix.** After each command the transaction charges its reply, its keys and its copies, and stops at the first failure. It keeps only the
last result of each key, so 65 MiB of `INCR`s, which were refused, now commit. A run that computes for 10 s fails without an effect. `WATCH`
charges each batch of keys, and a connection frees empty buffers of over 8 MiB at once.

**Cost.** An `MGET` of 65,535 keys takes 32 MiB more of its tenant's share, which it had used without a charge.

**Tests.** Those of `test_gateway_bounds.py` that run each limit under `RLIMIT_DATA`.

# One tenant's images could use the whole table budget or all of `fs.mount-max`

**Found by** a model-run review of the code.

**Symptom.** After one tenant had mounted sparse images until a refusal, another tenant's mount exited with 5.

**Cause.** Both limits were the node's, with no share for a tenant.

**Fix.** A tenant's open images may hold three quarters of the table budget, and half of `fs.mount-max`. A shared table
or layer counts for each of its tenants. Tables are checked when they are created, and when a pull takes them from the
cache. A restart reopens the tables and mounts that exist without a check.

**Tests.** `tests/system/test_tenant_shares.py`. Its node sees a small `fs.mount-max`; the kernel's own limit was not
reached.

**Cost.** A node's only tenant is refused earlier. Each tenant opens its own `FileTree` of a shared chain.

**What remains.** Two tenants together can still reach either limit. Id-mapped mounts, which expire, are not counted.

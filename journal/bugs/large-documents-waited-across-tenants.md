# Pulls of large manifests or configurations waited for other tenants

**Found by** a model-run review of the code.

**Symptom.** A pull whose configuration had 520 KiB waited until another tenant's queued configurations were all parsed.

**Cause.** One mutex, without cancellation, bounded the memory of parsing.

**Fix.** A node parses two large documents at a time, at most one for each tenant, in round-robin order. A cancelled
pull leaves the queue.

**Tests.** `test_large_configuration_does_not_wait_for_another_tenant` and `ParseLimiterTest`.

**Cost.** With two tenants, parsing takes up to twice the memory.

**What remains.** Each waiting pull holds its text, up to 8 MiB, outside any budget.

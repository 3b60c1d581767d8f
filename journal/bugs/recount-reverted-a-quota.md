# A recount reverted a quota that a command of 0.3.0 had changed

**Found by** the test of the fixes for backups. No release has it.

**How it showed.** During a rolling upgrade, a limit of 5,000 keys went back to 7.

**Cause.** That release changes only the table, and a recount overwrote every entry that differed from its record.

**Fix.** A recount restores only a missing quota.

**Cost.** A reset by 0.3.0 of a quota that a later release has set is still undone.

**Test.** `TenantCountTest.ARecountKeepsAQuotaThatHasChangedWithoutItsRecord`.

# Wrong passwords with distinct tenant names delay every new connection

**Found by** the model-run test of the fixes for the gateway. It was F24, and remained from
[the fix for wrong passwords](wrong-passwords-delayed-all-tenants.md) (a85fc29a). Release 0.3.0 has it too, with 7.6 s.

**Promise.** No client's call makes another tenant wait.

**How it showed.** With round trips of 5 ms, 900 connections each sent one `AUTH unknownN wrong`. A valid `AUTH` then took 10.4 s, which is all of the
authentication timeout. If they named one tenant, it took 0.04 s.

**Cause.** `TenantStore::find_tokens` shares a read only between requests for one tenant name. The first attempts of all connections run in order, each with
its own round trips. `test_wrong_passwords_delay_no_valid_one_and_time_out` sends the same names on all connections, so they share their reads.

**Fix.** Before each round of the unauthenticated connections, one batch loads the token lists that their next requests name, up to 1,024. A password that its
list lacks is then refused without a round trip. Any other takes the earlier path, so the batch grants nothing. Wrong passwords are now so cheap that their
connections no longer run last, which could starve a client that had mistyped its password once.

**Test:** `test_wrong_tenant_names_delay_no_valid_authentication`.

# An added device that restarts at another address never rejoins

**Found by** the model-run test of the fixes for devices. **The fix is open** (S21). It is a regression of [the map's lineage](../decisions/map-lineage.md)
(415fa0f7): release 0.3.0 updates the map, and the device serves.

**Promise.** None covers a new address, and a process whose identity is unconfirmed must not act. But the ability is lost, and the changelog omits that.
At least the start should fail with an error that names both addresses.

**How it showed.** Device 3 had been added with `device add`, so only the map had its address. It stopped, and started with a new address in its settings.
`rackpool pool` succeeded and the process stayed up, but device 3 stayed `failed` at the old address. `device add NEW` exited with 1: "has the id 3, which belongs to OLD".

**Cause.** `plan_device_change`, which stores the new address, needs `is_identity_confirmed()`, and peers ask only the map's old address.

**Test:** `test_added_device_at_a_new_address_rejoins_or_is_refused`, an expected failure.

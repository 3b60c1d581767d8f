# An added device that restarts at another address never rejoins

**Found by** the model-run test of the fixes for devices. It is a regression of [the map's lineage](../decisions/map-lineage.md)
(415fa0f7): release 0.3.0 updates the map, and the device serves.

**Promise.** None covers a new address, and a process whose identity is unconfirmed must not act. But the ability is lost, and the changelog omits that.
At least the start should fail with an error that names both addresses.

**How it showed.** Device 3 had been added with `device add`, so only the map had its address. It stopped, and started with a new address in its settings.
`rackpool pool` succeeded and the process stayed up, but device 3 stayed `failed` at the old address. `device add NEW` exited with 1: "has the id 3, which belongs to OLD".

**Cause.** `plan_device_change`, which stores the new address, needs `is_identity_confirmed()`, and peers ask only the map's old address.

**Fix.** Each heartbeat already names its sender's address. If the old one has been silent for 400 ms, a peer whose settings do not list the device asks the new one (`address_table.h`). It uses that
address if the process there has every complete member that the map has on the device. The identity is then confirmed, and the device stores its address as before.

**Why the members.** An empty machine that is started with a used id, while the real device is silent, could otherwise prove that device's shards lost. Once the pool has excluded the device, it has
no member, and any process may take its id, as at the old address. Refusing the start instead would have lost an ability of 0.3.0.

**Tests:** `test_added_device_at_a_new_address_rejoins_or_is_refused` (S21), `test_added_device_changes_its_address_during_a_restart_of_all` and
`test_empty_process_at_another_address_replaces_no_device_with_members`.

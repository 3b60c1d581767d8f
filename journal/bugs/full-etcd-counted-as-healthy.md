# An etcd that refused writes counted as healthy

**Found by** the model-run test of ordinary use.

**Symptom.** With a `NOSPACE` alarm, `is_redundant` and both metrics stayed true. After one device's failure, no put succeeded.

**Cause.** An idle device only read the map. `is_redundant` ignored an operator's etcd altogether, also one that was down. It was
also true for two remaining devices, of which one is no majority.

**Fix.** Each poll is a transaction with a put whose condition is false. etcd checks its quota and logs it, but creates no
revision. `is_redundant` needs that to succeed on each device with a replica, and three responding devices.

**Cost.** One entry in etcd's log per device and second.

**Test.** `test_etcd_that_refuses_writes_clears_is_redundant` and `test_two_devices_are_not_redundant_with_the_operators_etcd`.

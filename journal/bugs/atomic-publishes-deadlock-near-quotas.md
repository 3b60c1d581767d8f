# Atomic publishes of two tenants deadlocked near their byte quotas

**Found by** the model-run review of the fixes to the core. Release 0.3.0 has the same code.

**How it showed.** Two tenants each had room for one more value. Two threads overwrote one key of each, and listed the tenants in opposite orders. In 10 s, 33 publishes
succeeded, 5 failed with `full`, and 10 took 2 s. With one order, 11,962 succeeded and none failed.

**Cause.** `charge_atomic` charged the tenants in the order of the writes, and kept the first charge while it waited for the second. Each thread waited for the other's
pending bytes until its timeout.

**Fix.** It charges them in the order of their ids, which all nodes share. The same load then gave 8,065 publishes in one run, with no failure and none over 1.9 s.
A batch does not wait for the charges of a group's further runs.

**Test:** `OwnQuotaTest.AtomicPublishesOfTwoTenantsInOppositeOrdersDoNotDeadlock`, on one node and on two.

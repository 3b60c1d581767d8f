# Erased drained devices created a second pool

**Found by** the model-run test of several devices.

**Symptom.** The first three devices of six were drained, erased and started again. They created an empty pool, which a restarted
node joined, and the real pool adopted their etcd generation.

**Cause.** An empty device learned only from the responses to its own heartbeats.

**Fix.** A heartbeat request names its sender, and empty devices wait 1.5 s for one before they create a store. The generation of
a drained device is ignored. If no other device can reach them meanwhile, only
[a kept map](retired-devices-started-first.md) distinguishes them from a new rack. See [the design](../decisions/map-lineage.md).

**Cost.** The first start on several machines takes 1.5 s longer.

**Test.** `test_erased_drained_devices_join_the_pool_instead_of_creating_another`.

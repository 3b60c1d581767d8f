# Retired devices that started first created a second pool

**Found by** the model-run review of [the map lineage](../decisions/map-lineage.md).

**Symptom.** Devices 0 to 2 were replaced by 3 to 5, drained and cleared with `down`. After a reboot they started over 1.5 s before the others, and
created an empty pool. A node with their addresses got `not found` for a saved key, and wrote to that pool. 0.3.0 did so in any order.

**Cause.** `down` deleted the map, so nothing distinguished them from a new rack until a serving device reached them.

**Fix.** `down` keeps the map of a device if that device, device 0 and device 1 have all left service. The last of the original devices to be
cleared always meets that condition, and one map suffices, because a new pool needs the reports of all devices in the settings. Keeping the
map of every drained device would make an ordinary `down` of all devices insufficient. Stopping the second pool when the first appears
would leave a window for wrong answers.

**Cost.** A new pool on those machines needs a second `down`, as the first one says. Devices whose disks were wiped, or that 0.3.0 cleared,
still depend on the 1.5 s of discovery.

**Test.** `test_retired_devices_that_start_first_wait_for_the_serving_ones`.

## Wiped devices (open, D8)

**Why the devices cannot fix it.** Take two histories. In one, three empty machines start for the first time, and must create a pool. In the other, they were the first devices of a pool,
were drained and wiped, and start while the serving devices are down. They have the same settings and files, and receive no message, so they do the same in both. No longer
discovery helps, because the serving devices can stay down for any time. With private etcd members, nothing outside the wiped machines is known to them.

**What would change that.** An explicit step that creates a pool, as `rackpool format` is for a DAX device. It would break every documented first start, and the empty start after a power failure
of machines without a disk. Or a node could record in its rack directory that the first devices are retired, and refuse a new pool of them. That would protect only nodes which ran
during the drain and have kept that directory, and an intended new pool would need `down` on each. Neither was built.

**Test.** `test_wiped_retired_devices_that_start_first_create_no_second_pool` is a strict expected failure.

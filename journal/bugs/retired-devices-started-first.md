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

## Wiped devices (partly open, D8)

**Symptom.** With wiped disks, or after a second `down`, the first devices created a second pool if they started over 1.5 s before the serving ones. It kept serving after
those had started, and nodes that list only the first devices joined it.

**Cause.** Three places knew of the older pool, and none was consulted. A device with a map ignored the heartbeats of devices that its map lacks. An operator's etcd
had the older map under an earlier key. A node forgot the map at its next join.

**Fix.** `count_retired_devices` gives the number of first devices on which a map has no member. So devices that failed in turn count like drained ones.

| Who knows the older pool | What happens now |
|---|---|
| One of its devices, with a replica | Each device of the second pool that it reaches saves its memory, exits, and writes `device-ID.conflict`. That file refuses the next start, when the older pool may be silent again |
| An operator's etcd | Devices without a map read the last modified key of their addresses, and create no pool if that map has retired them all |
| A node | Its daemon writes all addresses to `nodes/rackpool.devices`. Every join through that rack directory then asks all of them, and ignores a map with fewer devices |

| Option | Why not |
|---|---|
| The second pool yields and joins | It may have confirmed writes, and only `down` gives up data |
| Stop it only for a running or complete older pool | One device with a replica would have blocked its creation, so the outcome would depend on the order of the starts |
| A node records the pool's id | The empty pool after a power failure has another id. It keeps the number of devices |
| The library writes the record | It sees a new map on the path of a lease, where no disk write may wait |

**Cost.** An intended new pool on the addresses of retired devices needs `down` on the older pool's nodes and devices, and the deletion of its keys in an operator's etcd.
A forgotten device of the older pool stops it. The first start with an operator's etcd makes two more reads. Each node of several devices has one more thread.

**What remains, and why.** With private etcd members, or without the keys, the second pool is still created. It serves nodes without a record until a device of the older pool reaches it.
Such a node is new, has lost its rack directory, did not run at the end of the drain, or is an application without a daemon.

Take two histories. In one, three empty machines and a node start for the first time, and the manual promises a pool. In the other, the same machines were retired and wiped, and start while
every process and store that has seen the older pool is down. They have the same settings, credentials and files, and receive no message, so they do the same in both. No longer
discovery helps, because the others can stay down for any time. So a fix must make one of the histories differ in what a wipe keeps, which is the operator's input:

- An explicit step creates a pool, as `rackpool format` does for a DAX device. That breaks every documented first start, and the empty start after a power failure of machines without a disk.
- `device drain` refuses a device whose settings would then name only retired ones. That breaks the promise that the first devices' settings need no change, and does not cover devices that failed.

**Tests.** `test_second_pool_serves_no_node_of_the_first_and_stops_when_that_returns`, `test_wiped_retired_devices_find_their_pool_in_the_operators_etcd`,
`SharedClusterTest.EmptyRetiredDevicesCreateNoSecondPool` and `LineageTest.OnlyAPoolThatHasLeftAllDevicesStopsTheirSecondPool`.
`test_wiped_retired_devices_that_start_first_create_no_second_pool` is the second history, and stays a strict expected failure.

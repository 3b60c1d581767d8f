# Journal

`decisions/` has each design decision with the options, measurements and wrong guesses behind it. `bugs/` has each bug with its cause and fix.
An entry describes the code of its time; the [manual](../docs/README.md) describes today's.

## The fabric and the executor

### Decisions

- [One interface to the fabric](decisions/fabric-interface.md)
- [Revocation and liveness on the mapped file](decisions/mapped-revocation.md)
- [One executor for every back end](decisions/one-executor.md)
- [The private cache](decisions/private-cache.md)
- [The cipher of the TCP back end](decisions/tcp-cipher.md)
- [Over TCP, successful reads called `malloc`](decisions/tcp-read-sections.md)
- [The TCP link: connections and round trips](decisions/tcp-round-trips.md)
- [A rack on separate machines](decisions/tcp-separate-machines.md)
- [Devices on separate machines](decisions/devices-on-separate-machines.md)
- [Where a start's time goes over TCP](decisions/tcp-start-cost.md)
- [Where the main job's time goes](decisions/where-the-time-goes.md)
- [A thousand nodes on one executor](decisions/thousand-nodes-on-one-executor.md)
- [A thousand nodes over TCP](decisions/thousand-nodes-over-tcp.md)
- [Without protection keys, one stray store could damage the whole pool](decisions/writer-process.md)
- [Round trips and wake-ups on several devices](decisions/device-round-trips.md)
- [Direct loads from several devices](decisions/direct-loads.md)
- [Moving replicas](decisions/moving-replicas.md)
- [Converting a pool of one device to several](decisions/pool-conversion.md)
- [Large payloads bypass the cache](decisions/streamed-payloads.md)
- [Where the cores and the p99 of Tundra's load go](decisions/tundra-load.md)
- [The figures of release 0.3.0](decisions/release-0.3.0-figures.md)
- [One copy of image pages](decisions/single-copy-pages.md)
- [What `is_redundant` needs from disks and etcd](decisions/device-health.md)
- [Devices with less memory than two full copies](decisions/device-memory.md)
- [Which map may take a device's replicas](decisions/map-lineage.md)
- [Batched page inserts, and the rest of a pull's round trips](decisions/batched-page-inserts.md)
- [Index batches over TCP](decisions/index-batches-over-tcp.md)
- [Leases on overloaded devices](decisions/leases-on-overloaded-devices.md)
- [The main job in fewer rounds](decisions/main-job-in-fewer-rounds.md)
- [Misses over a network](decisions/misses.md)
- [The order of allocations that wait for a segment](decisions/order-of-allocations.md)
- [A second process holds the pool file](decisions/pool-holder.md)
- [A replay over a network](decisions/replay-batches.md)
- [The misses of a rollout](decisions/rollout-read-ahead.md)
- [No failover, lease or read section waits for work that grows with the pool](decisions/waits-of-large-pools.md)

### Bugs

- [A link that was busy at its fence was never released](bugs/busy-link-was-never-released.md)
- [An application that called `chroot` was fenced for ever](bugs/chroot-fenced-an-application.md)
- [Fenced sessions kept their mappings of the pool](bugs/fenced-sessions-keep-mappings.md)
- [Fenced TCP sessions kept their sockets](bugs/fenced-tcp-sessions-kept-sockets.md)
- [The first joins of a large rack contended for a few pages](bugs/first-joins-read-single-words.md)
- [A child of `fork` acted on its parent's node](bugs/forked-children.md)
- [Idle connections failed the health checks](bugs/idle-metrics-connections.md)
- [A join failed in a `chroot` without libraries](bugs/join-in-a-chroot.md)
- [A join spent its first lease on clearing the cache](bugs/join-spent-its-lease-on-the-cache.md)
- [A join waited for a missing pool process once for each id](bugs/join-waited-for-each-application-id.md)
- [A session kept the pool mapped after `leave`](bugs/leave-kept-the-pool-mapped.md)
- [An injected link fault outlived `down`](bugs/link-fault-outlived-down.md)
- [OpenSSL's global state broke TCP nodes after `fork` and during `exit`](bugs/openssl-across-fork-and-exit.md)
- [A node reported a lost pool while it joined the new one](bugs/outdated-join-error.md)
- [A pause just before a TCP request detached a healthy node](bugs/pause-before-a-tcp-request.md)
- [The pool process aborted at its descriptor limit](bugs/pool-process-aborted-at-descriptor-limit.md)
- [A replaced mapping exhausted the data limit](bugs/replaced-mapping-data-limit.md)
- [A ring that a round visited twice lost the order of a batch](bugs/ring-visited-twice-in-a-round.md)
- [A program's second SIGBUS killed it](bugs/sigbus-handler-flags.md)
- [One batch or scan got its own node fenced on a slow link](bugs/slow-link-fenced-by-bucket-checks.md)
- [A slow node's write never returned](bugs/slow-writer-starved.md)
- [A TCP node was fenced at its descriptor limit](bugs/tcp-descriptor-limit.md)
- [Periodic signals kept a put waiting for a dead writer process](bugs/writer-wait-under-periodic-signals.md)
- [The pool reported redundancy while an exclusion was under way](bugs/redundancy-during-an-exclusion.md)
- [A device on `file` could miss its stop](bugs/device-missed-its-stop.md)
- [A drain left uneven replica counts](bugs/drain-left-uneven-replica-counts.md)
- [A pause during a drain left a replica, and delayed etcd's repair](bugs/pause-during-a-drain.md)
- [A shard's members differed after the last bucket of a level](bugs/level-padding-differed-between-members.md)
- [Failures of new seeds on several devices](bugs/seeds-of-several-devices.md)
- [Handshakes and polls fenced the nodes of a large rack on several devices](bugs/handshakes-fenced-nodes-of-devices.md)
- [A restore dropped levels of the index without a report](bugs/restore-dropped-levels-silently.md)
- [Repeated commands excluded a new device](bugs/attaches-excluded-a-new-device.md)
- [A lost shard kept `up` from starting a kept pool](bugs/lost-shard-blocked-up.md)
- [The pool reported redundancy while etcd had two voters](bugs/redundancy-without-etcd-quorum.md)
- [An added device that restarts at another address never rejoins](bugs/added-device-at-a-new-address.md)
- [A changed device id ignored the saved memory](bugs/changed-device-id-ignored-memory.md)
- [A pool that is converted to two machines stays on the first](bugs/converted-pool-stays-on-one-of-two-devices.md)
- [Under a cgroup's memory limit, puts got all devices killed](bugs/devices-exceeded-cgroup-limit.md)
- [A lost pool of several devices was replaced without a report](bugs/devices-started-empty-silently.md)
- [A running drained device blocked a new pool](bugs/drained-device-blocked-a-new-pool.md)
- [Erased drained devices created a second pool](bugs/drained-devices-created-a-second-pool.md)
- [A copied device id marked healthy shards as lost](bugs/duplicate-device-marked-shards-lost.md)
- [An empty device did not find a grown pool](bugs/empty-device-missed-a-grown-pool.md)
- [An etcd URL with a trailing slash was accepted, and never worked](bugs/etcd-url-with-a-trailing-slash.md)
- [A failed link between a head and its incomplete tail stopped the shard](bugs/failed-link-blocked-a-repair.md)
- [A spare whose etcd member could not start kept etcd at two voters](bugs/failing-spare-blocked-an-etcd-voter.md)
- [A full disk ended the private etcd](bugs/full-disk-ended-private-etcd.md)
- [An etcd that refused writes counted as healthy](bugs/full-etcd-counted-as-healthy.md)
- [A grown rack stayed down after a power failure](bugs/grown-rack-stayed-down-after-a-power-failure.md)
- [The drain of a device with a hung disk stopped the pool](bugs/hung-disk-blocked-a-drain.md)
- [One start without its settings destroyed a pool on all machines](bugs/local-start-forked-a-pool.md)
- [A new private etcd waited for a device without replicas](bugs/new-etcd-waited-for-an-unused-device.md)
- [Nodes kept a device's first IP address](bugs/nodes-kept-a-devices-ip-address.md)
- [Cached pages took the devices' memory from values](bugs/pages-took-the-memory-of-values.md)
- [A power failure during a rolling upgrade left no pool](bugs/power-failure-during-an-upgrade.md)
- [A device with a read-only disk counted as healthy](bugs/read-only-disk-counted-as-healthy.md)
- [After a failover, reads of lost pages crashed a second device](bugs/reads-of-lost-pages-crashed-a-device.md)
- [Pages that need two copies kept one after a shortage of memory](bugs/redundant-pool-had-single-copy-pages.md)
- [A hung device that resumed after its replacement stopped the pool](bugs/replaced-device-resumed.md)
- [With little memory, one device's restart left shards with one copy](bugs/restart-of-a-device-left-single-copies.md)
- [A pool did not return after a restart of all devices with little memory](bugs/restart-of-devices-needed-more-memory.md)
- [With an operator's etcd, a restart waits for a dead device that has no replica](bugs/restart-waits-for-a-dead-device.md)
- [A restored etcd continues from an older map while the only device with the newest one is silent](bugs/restored-etcd-beside-a-silent-device.md)
- [An etcd backup of an earlier pool deleted the current one](bugs/restored-etcd-deleted-a-pool.md)
- [Retired devices that started first created a second pool](bugs/retired-devices-started-first.md)
- [A second rack with copied settings destroyed a pool through a shared etcd](bugs/second-rack-shared-the-map-key.md)
- [`rackpool status` prevented the failover of a device that no node reached](bugs/status-hid-an-isolated-device.md)
- [An executor's successor accepted an overwrite of an unsealed value](bugs/successor-forgets-written-lines.md)
- [A drained or new device could not be added after another device's failover](bugs/unused-device-stayed-isolated.md)
- [The upgrade page stopped a device before the second copies were back](bugs/upgrade-stopped-the-only-copy.md)
- [The only node of a rack detached itself during a long failover](bugs/only-node-detached-during-a-failover.md)
- [The fence after a shard's restore came late if the root had no head](bugs/late-fence-after-a-restore.md)
- [Open: silent shards, and devices that restart](bugs/restarts-and-silent-shards-left-open.md)
- [The error of `up` about etcd quoted an unrelated log line](bugs/up-omitted-the-etcd-error.md)
- [Waits that grow with the size of the pool](bugs/waits-that-grow-with-the-pool.md)
- [`is_redundant` is true beside a failed link between devices, and the next failure stops the pool](bugs/redundant-beside-failed-link.md)
- [A slow name lookup of a dead device fenced healthy nodes](bugs/unresolved-device-name-fences-nodes.md)
- [A cleanly stopped pool file was refused after its generation record was lost](bugs/clean-pool-refused-without-its-record.md)
- [Concurrent large batches fenced their node](bugs/concurrent-batches-fenced-their-node.md)
- [`down` returned while the holder still had the pool's memory](bugs/down-returned-before-the-holder.md)
- [A grown rack renewed its leases on each tick](bugs/grown-rack-renewed-on-each-tick.md)
- [A replay that met a fence or lost pages left single misses (I17)](bugs/interrupted-replay.md)
- [Page faults in the sections of page locations](bugs/page-faults-in-location-sections.md)
- [A promoted tail kept the memory that its own repair needed](bugs/promoted-tail-kept-free-segments.md)
- [Quarantined hosts can hold the cleaning reserve](bugs/quarantine-holds-the-cleaning-reserve.md)
- [Three slow starts discarded an image's trace (J32)](bugs/slow-starts-discard-the-trace.md)
- [Writers took the cleaners' reserve of device memory, and puts failed as `full` beside garbage](bugs/writers-took-the-cleaning-reserve.md)

## Leases and fences

### Decisions

- [Allocation inside read sections](decisions/allocation-in-sections.md)
- [When a reader invalidates](decisions/bounded-incoherence.md)
- [Serving images without the pool](decisions/degraded-nodes.md)
- [Boosting threads of every time-sharing policy](decisions/scheduling-policies.md)
- [Bounding what a read section waits for](decisions/section-limits.md)
- [Leases on a slow network](decisions/slow-networks.md)
- [A stall of the whole rack ends no lease](decisions/stall-of-the-whole-rack.md)

### Bugs

- [One busy core stopped a renewal](bugs/busy-core-stopped-a-renewal.md)
- [Deadlines that stay missed](bugs/fence-deadlines-left-open.md)
- [A host got no grace period if the rest of a stall returned early](bugs/grace-period-after-a-short-stall.md)
- [A slow node's key reservation got a healthy node fenced](bugs/key-reservation-fenced-healthy-node.md)
- [A pause of a node counted as an outage of the registry](bugs/paused-node-failed-reads.md)
- [Lease renewals saturated a machine with 1,000 nodes](bugs/renewals-saturated-a-large-rack.md)
- [Failures of new seeds in the check of 0.3.0](bugs/seeds-of-the-0.3.0-check.md)
- [A wait for a dead node's key reservation fenced a healthy node](bugs/reservation-wait-fenced-an-outer-section.md)
- [Nodes that each ran for less than `renew_deadline` fenced nobody](bugs/short-lived-nodes-fenced-nobody.md)
- [A stall of all nodes counted against each lease](bugs/stall-counted-against-leases.md)
- [A silent node kept its id for two leases](bugs/silent-node-kept-its-id.md)
- [Stray stores into another node's request ring fenced that node](bugs/stray-stores-fenced-other-nodes.md)
- [`resize` fenced a node with an address-space limit](bugs/resize-fenced-a-node-with-an-address-space-limit.md)
- [A starved thread that wrote a line back or used a connection got its node fenced](bugs/starved-owner-of-a-line-or-connection.md)
- [A stalled recovery undid a saved atomic publish](bugs/stalled-recovery-undid-atomic-publish.md)

## The index and the library

### Decisions

- [Atomic publish](decisions/atomic-publish.md)
- [A separate file counts a database's durable commits](decisions/durable-commit-count.md)
- [Writes to a hot key](decisions/hot-keys.md)
- [Lookup and publish speed](decisions/lookup-and-publish-speed.md)
- [Growing the index](decisions/index-growth.md)
- [One clock, in the executor](decisions/executor-clock.md)
- [Tenants' snapshots do not delay each other](decisions/tenant-isolation-of-snapshots.md)

### Bugs

- [A commit waited for other containers' dirty data, and blocked all pulls](bugs/commit-waited-for-other-writers.md)
- [A destroyed header made the absent keys of its bucket read as `corrupt`](bugs/destroyed-header-and-absent-keys.md)
- [A discarded insert counted as damage](bugs/discarded-insert-counted-as-damage.md)
- [An interrupted commit lost the writable layer](bugs/interrupted-commit.md)
- [A test of unknown outcomes could skip the commit](bugs/interruption-skipped-the-commit.md)
- [A key reservation delayed other tenants](bugs/key-reservation-delayed-other-tenants.md)
- [A large batch never returned beside atomic publishes](bugs/large-batch-never-returned.md)
- [Library calls threw or aborted](bugs/library-calls-threw-or-aborted.md)
- [Lookups that share an output read as corrupt](bugs/shared-output-buffers.md)
- [Writes after `find` starved a slow node](bugs/write-after-find-starved-a-slow-node.md)
- [A write of a colliding key makes a damaged key absent](bugs/write-of-a-colliding-key.md)
- [A conditional insert succeeded although its key had a value](bugs/insert-beside-a-destroyed-rival.md)
- [A larger index lowered quotas and took the cleaner's headroom](bugs/index-growth-took-quota-and-headroom.md)
- [A C call that failed in an exit handler freed memory twice](bugs/c-call-at-exit-freed-twice.md)
- [`compute_expiry` succeeded on a fenced session](bugs/fenced-session-computed-expiry.md)
- [A full group of asynchronous puts waited for a further call](bugs/full-async-group-was-not-sent.md)
- [A key reservation delayed its tenant's unrelated keys](bugs/key-reservation-delayed-unrelated-keys.md)
- [A node that lost the election of the timekeeper wrote values that expired early](bugs/lost-takeover-expired-early.md)
- [A dozen tenants' `MGET`s pause the `MSET`s of every other tenant](bugs/overlapping-pauses-stop-other-tenants.md)
- [A paused tail that takes over delayed every expiry by its pause](bugs/paused-tail-delays-expiry.md)
- [Another tenant's erases starved a snapshot of release 0.3.0](bugs/previous-release-snapshot-starved.md)
- [Reads failed, waited or repeated because of expired values](bugs/reads-failed-at-expired-values.md)
- [A snapshot hid a value that was renewed in time and erased later](bugs/snapshot-hid-a-renewed-value.md)
- [Concurrent snapshots of expiring keys make each other fail](bugs/concurrent-snapshots-of-expiring-keys.md)
- [More than 1,024 values followed a `visit` that returned false](bugs/resumed-scan-exceeded-its-bound.md)
- [A slow snapshot returned an expired value](bugs/slow-snapshot-returned-an-expired-value.md)
- [A batch saw part of an atomic publish whose keys expire together](bugs/batch-saw-part-of-an-expiring-publish.md)
- [A batch applied two writes of one key in reverse order](bugs/batch-passed-a-reserved-write.md)
- [A busy node was reported as unresponsive](bugs/backlog-without-heartbeats.md)
- [A copy of a rack directory destroyed the original's devices](bugs/copies-of-a-rack-directory.md)
- [A recorded list of devices overrode a moved address](bugs/recorded-list-overrode-the-map.md)
- [Index growth is refused after a burst of overwrites](bugs/growth-after-a-burst-of-overwrites.md)
- [An upgrade with a reboot delays expiry](bugs/upgrade-with-a-reboot-delays-expiry.md)
- [A teardown in id order prevents a smaller pool](bugs/teardown-in-id-order.md)
- [Devices lost their pool at a restart after a logout, and repaired nothing](bugs/devices-after-a-logout.md)
- [A snapshot delayed other tenants' writes](bugs/snapshot-delayed-other-tenants.md)
- [A snapshot of expiring keys hung](bugs/snapshot-of-expiring-keys-hung.md)
- [A stopped uptime made values expire early](bugs/stopped-uptime-expired-early.md)
- [A native takeover used the new host's wall clock](bugs/takeover-used-the-wall-clock.md)
- [The outage before a native takeover delayed every expiry](bugs/outage-before-a-takeover-delayed-expiry.md)
- [A native pool in a file ignored a reboot's downtime](bugs/native-file-ignored-a-reboot.md)
- [Each change of the timekeeper set the pool's time back](bugs/takeovers-delayed-expiry.md)
- [A rolling upgrade took the pool's time from wall clocks](bugs/upgrade-used-wall-clocks.md)
- [Behind a pool process of 0.3.0, an erase of an expiring key fenced the upgraded node](bugs/write-without-a-clock-fenced-its-node.md)
- [A wrong wall clock erased values after a restart of the pool process](bugs/wrong-wall-clock-expired-values.md)

## Space, cleaning and quotas

### Decisions

- [Tenants that share segments escaped their quota, or paid for each other](decisions/byte-quota.md)
- [Quotas are counted, and recounted after a failure](decisions/counted-quotas.md)
- [Eviction](decisions/eviction.md)
- [The heap: slabs, evacuation and waiting](decisions/heap.md)
- [A tenant's own quota](decisions/own-quotas.md)
- [Tenant quotas without a counter](decisions/quotas.md)
- [Sealed prefixes in the page tables](decisions/sealed-prefixes.md)
- [The default segment size, and values of 1 MiB](decisions/segment-size.md)
- [The segment heap against its targets](decisions/segment-targets.md)
- [Append-only segments that nobody owns](decisions/segments.md)

### Bugs

- [Atomic publishes of several nodes each used the whole quota](bugs/atomic-publishes-shared-no-quota.md)
- [A quota refusal in a batch made other tenants' writes fail](bugs/batch-quota-refusal-failed-other-tenants.md)
- [The fence agent powered off a host that had stopped cleanly](bugs/clean-stop-after-a-killed-process.md)
- [A stray store into the cleaner's buffer corrupted saved values](bugs/cleaner-buffer-stray-store.md)
- [A stray store into the cleaner's lists destroyed saved values](bugs/cleaner-lists-stray-store.md)
- [A stray store into the walker's buffers retired a segment with a linked value](bugs/cleaner-scratch-stray-store.md)
- [A coarse quota sample admitted a publish beyond the quota](bugs/coarse-samples-decided-large-charges.md)
- [A page source of nearly 2^64 bytes cached the reader's heap](bugs/largest-page-source.md)
- [An application on a TCP pool crashed in exit](bugs/openssl-cleanup-at-exit.md)
- [Other tenants' atomic publishes exhausted an empty tenant's quota](bugs/other-tenants-publishes-exhausted-quota.md)
- [New pages kept an atomic publish from finding slots](bugs/pages-starved-atomic-publish.md)
- [Pages were not allocated in advance](bugs/pages-were-not-allocated-in-advance.md)
- [A refusal at the quota waited for malloc inside a read section](bugs/quota-refusal-waited-for-malloc.md)
- [A thread's first put in a read section waited for the mmap lock](bugs/first-put-in-a-section-waited-for-the-mmap-lock.md)
- [Quota samples in read sections got a healthy node fenced](bugs/quota-samples-fenced-node.md)
- [A tenant that erased the first keys of a scan escaped both quotas](bugs/scan-order-eviction-bypassed-quotas.md)
- [Puts inside a read section miss the byte quota](bugs/section-samples-miss-byte-quota.md)
- [Many sessions exceeded the byte quota](bugs/sessions-exceeded-byte-quota.md)
- [Publishes for several tenants exceeded a quota](bugs/several-tenants-exceeded-a-quota.md)
- [Shared quota samples got a slow node fenced](bugs/shared-quota-sample-doubled-sections.md)
- [Zero-copy mounts trusted the 25-bit generations of release 0.1.0](bugs/short-page-generations.md)
- [One stalled put filled the pool](bugs/stalled-put-filled-the-pool.md)
- [A thread that ended during `exit` crashed a TCP application](bugs/thread-ended-during-openssl-cleanup.md)
- [Threads bypassed the quotas during another thread's sample](bugs/threads-bypassed-quotas.md)
- [Damage and exports lost a tenant's own quota](bugs/own-quotas-were-lost.md)
- [Puts wait for segments when many nodes write](bugs/puts-wait-for-segments.md)
- [A rack of 1,000 nodes collapsed, and its writers retired most of the pool](bugs/rejoins-starved-read-sections.md)
- [Three ways in which a key quota miscounts](bugs/quotas-miscount-keys.md)
- [A node's other threads starved an overwrite near a byte quota](bugs/overwrite-starved-near-a-byte-quota.md)
- [Atomic publishes of two tenants deadlocked near their byte quotas](bugs/atomic-publishes-deadlock-near-quotas.md)
- [A recount reverted a quota that a command of 0.3.0 had changed](bugs/recount-reverted-a-quota.md)
- [The tombstones of a failed writer held their slots and quota](bugs/tombstones-of-a-failed-writer.md)

## Locks

### Decisions

- [Ending a lock command's processes](decisions/lock-command.md)
- [A waiter's reservation of a lock](decisions/lock-reservations.md)
- [Protecting images without lock words](decisions/protection-without-locks.md)
- [One superblock and one generation record](decisions/superblock.md)

### Bugs

- [An application blocked the restart of a TCP rack](bugs/application-blocked-tcp-restart.md)
- [A clean stop of the pool process fenced every node although a standby waited](bugs/clean-stop-blocked-the-standby.md)
- [`rackpool lock` waited for the holder of another name](bugs/colliding-lock-waited-for-an-extension.md)
- [A contended lock ignored its timeout](bugs/contended-lock-ignored-timeout.md)
- [Descendants outlived a killed supervisor after a nested lock, or with `--no-trace`](bugs/descendants-outlived-lock-supervisor.md)
- [A dead holder's extension delayed acquirers that it did not concern](bugs/expired-extension-delayed-acquirers.md)
- [Fencing tokens of new and copied pools](bugs/fencing-tokens-of-new-and-copied-pools.md)
- [An interrupted cleaning made the pool refuse every put](bugs/interrupted-cleaning-blocked-all-puts.md)
- [Two commands ran under one lock when the pool was replaced](bugs/lock-across-replaced-pool.md)
- [The pool after a truncated one granted an extended lock](bugs/lock-across-truncated-pool.md)
- [A free lock read as held if another name had its fingerprint](bugs/lock-name-collision.md)
- [A signal to the process group of `lock` reached its command up to three times](bugs/lock-repeated-group-signals.md)
- [`rackpool lock` did not behave like its command](bugs/lock-unlike-its-command.md)
- [Lost memory in the lock tables let a second command start](bugs/lost-lock-memory.md)
- [An inherited priority did not reach the holder of a second lock](bugs/nested-lock-lost-inherited-priority.md)
- [An optional TCP connection blocked calls for 12 s](bugs/optional-connection-blocked-calls.md)
- [A paused native writer stopped every put in the rack](bugs/paused-cleaner-blocked-all-puts.md)
- [The resize of a pool file cut a lock's extension short](bugs/resize-cut-lock-extension.md)
- [Under `--no-trace`, a setuid command outlives its lock](bugs/setuid-command-outlived-its-lock.md)
- [A signal to both processes of `lock` reached the command twice](bugs/signal-to-both-lock-processes.md)
- [An application's signals shortened every lock extension](bugs/signals-shorten-extensions.md)
- [A clock that was behind repeated fencing tokens](bugs/slow-clock-repeated-tokens.md)
- [`down` of several devices did not wait for lock extensions](bugs/down-of-devices-ignored-lock-extensions.md)
- [The successor of a pool of several devices had lower fencing tokens](bugs/tokens-of-devices-were-not-recorded.md)

## Pool files and formats

### Decisions

- [Control words that survive a stray store](decisions/control-words.md)
- [Lost index memory, and destroyed headers](decisions/lost-index-memory.md)
- [Migrating to format 4 in place](decisions/pool-migration-in-place.md)
- [Converting pools of format 2](decisions/pool-migration.md)
- [Stale and torn pool files](decisions/pool-rollback.md)
- [Keeping a pool in memory across a reboot and a logout](decisions/pool-snapshots.md)
- [Lost index memory read as absent keys in an overcommitted file](decisions/sparse-index.md)
- [The format of a start index, and how it is recorded](decisions/start-index-format.md)
- [Growing the pool and the node count](decisions/pool-growth.md)

### Bugs

- [An application stayed on a deleted pool](bugs/application-stayed-on-deleted-pool.md)
- [An application with a configured id outlived its pool file](bugs/application-with-node-id-outlived-pool-file.md)
- [`fault cut` and `fence --pool-process` spoiled a stopped pool file](bugs/commands-spoiled-stopped-file.md)
- [A copy of a served pool file without nodes was accepted](bugs/copy-of-an-idle-served-file.md)
- [`down` deleted snapshots whose records it could not read](bugs/down-deleted-unreadable-snapshots.md)
- [A failed start of the pool process left its file marked as in use](bugs/failed-pool-start-left-its-file-in-use.md)
- [A failed first start left its pool file](bugs/failed-start-left-pool-file.md)
- [A failed start made a cleanly stopped pool file torn](bugs/failed-start-tore-a-stopped-file.md)
- [`down` marked a file as clean after its disk had failed writes](bugs/failed-write-back.md)
- [An application that outlived `down` left the pool file marked as in use](bugs/fenced-application-left-file-in-use.md)
- [A full disk emptied a node's settings](bugs/full-disk-emptied-node-settings.md)
- [One put on a full tmpfs fenced idle nodes](bugs/full-tmpfs-fenced-idle-nodes.md)
- [A put on a full tmpfs stops a TCP or native rack](bugs/full-tmpfs-stops-pool-process.md)
- [/healthz answered 200 while no snapshot could be created](bugs/health-with-read-only-snapshots.md)
- [An interrupted first start left an unusable pool file](bugs/interrupted-formatting-of-pool-file.md)
- [A join on a full disk attached to private memory](bugs/join-on-full-disk.md)
- [A loss of two adjacent pages reset fencing tokens to 1](bugs/lost-counter-replicas.md)
- [A lost page of transaction descriptors tore an atomic publish in an export](bugs/lost-descriptor-page.md)
- [A lost page of port words repeated incarnations and versions](bugs/lost-port-words.md)
- [A loss of three adjacent pages reset fencing tokens to 1](bugs/lost-token-counter.md)
- [A lowered port word blocked every join of an application](bugs/lowered-port-word.md)
- [A missing pool file was replaced by an empty pool](bugs/missing-pool-file-was-recreated.md)
- [`up` truncated a hard link to a kept pool](bugs/move-truncated-a-hard-linked-pool.md)
- [A paused application used a pool file that was moved before `down`](bugs/moved-file-with-a-long-lease.md)
- [The former host of a TCP pool kept the old address](bugs/moved-pool-kept-its-old-address.md)
- [A kept pool that systemd deleted at logout was silently replaced](bugs/pool-deleted-at-logout.md)
- [`pool.file` named the pool in memory](bugs/pool-file-setting-named-memory-pool.md)
- [After a restore, a tenant got its quota a second time](bugs/quota-after-restore.md)
- [The repair of a lost port word repeated incarnations](bugs/recovery-erased-attach-count.md)
- [Removing the package left its units running](bugs/removed-package-left-units-running.md)
- [Restore turned a damaged slot into an absent key](bugs/restore-and-flipped-slots.md)
- [`restore` made `FILE.progress` forget all older copies](bugs/restore-forgot-older-copies.md)
- [A restore by root disabled a user's durable witness](bugs/root-restore-disabled-the-witness.md)
- [A shutdown with a running application left the pool file marked as in use](bugs/shutdown-with-an-application-left-file-in-use.md)
- [A snapshot missed a key that was inserted and erased between its passes](bugs/snapshot-missed-a-short-lived-key.md)
- [A scan missed a key that was renewed as it expired](bugs/scan-missed-a-renewed-key.md)
- [`WATCH` missed a key that was inserted and erased before `EXEC`](bugs/watch-missed-a-short-lived-key.md)
- [An application without a main thread accepted a stale pool file](bugs/stale-file-without-a-main-thread.md)
- [An orderly stop left the pool file marked as in use](bugs/stop-left-pool-file-in-use.md)
- [`sudo down` left a user's pool file marked as in use](bugs/sudo-down-left-pool-file-in-use.md)
- [A torn copy was served at the original path](bugs/torn-copy-at-the-original-path.md)
- [`check` hung on a damaged node count](bugs/check-hung-after-resize-word-damage.md)
- [An application in a container left cleanly, and a reboot lost every value](bugs/container-exit-lost-the-snapshot.md)
- [A copy of the pool file from before a conversion was served](bugs/copy-from-before-a-conversion-was-served.md)
- [A full disk at a boot made `up` delete the snapshots of all devices](bugs/failed-start-deleted-device-snapshots.md)
- [A failed start deleted the snapshot](bugs/file-size-limit-lost-the-snapshot.md)
- [`down --keep-pool` reported success without a snapshot](bugs/keep-pool-hid-a-failed-migration.md)
- [A conversion that was killed between two unlinks could not be repeated](bugs/killed-conversion-never-completed.md)
- [After a kill during a device's start, a stop kept a retired snapshot](bugs/killed-device-start-kept-a-retired-snapshot.md)
- [An application got no error for a snapshot that met a full disk](bugs/leave-hid-a-failed-snapshot.md)
- [A logout after a kill of the pool process loses a user's pool (open, D1)](bugs/logout-after-a-killed-pool-process.md)
- [After a logout, `down --keep-pool` killed healthy devices and saved nothing](bugs/logout-lost-running-devices.md)
- [An older pool file is served if its generation record is lost (partly open, D4)](bugs/older-copy-without-its-record.md)
- [An application that saw the rack directory at another path saved no snapshot](bugs/rack-at-another-path-saved-no-snapshot.md)
- [A `resize` beyond the cgroup's memory limit killed the pool process at every start](bugs/resize-beyond-cgroup-limit-stopped-pool.md)
- [With a slow disk, `up` of several devices timed out after every reboot](bugs/slow-disk-timed-out-the-start-of-devices.md)
- [Stopping `rackpool-pool.service` while its process is dead saves no snapshot](bugs/stop-of-a-dead-pool-unit-saves-no-snapshot.md)
- [A failed write-back left no evidence after a kill of the executor (partly open, D3)](bugs/write-error-that-no-process-saw.md)
- [An application that saw `nodes/` without `pool.snapshot` was accepted, and its writes were not saved](bugs/partial-volume-serves-old-snapshot.md)
- [After a logout, `down --keep-pool` beside a full disk destroys a user's pool](bugs/stop-after-logout-hides-full-disk.md)
- [The holder saved an older copy of a pool at a logout](bugs/holder-saved-an-older-copy.md)

## The native back end and its hosts

### Decisions

- [Controlling a pool of several devices](decisions/device-control.md)
- [Formatting a shared device](decisions/device-formatting.md)
- [Surviving any host of a native pool](decisions/host-fencing.md)
- [A back end for memory without atomics or revocation](decisions/native-back-end.md)
- [The native executor is a child of the pool process](decisions/native-executor-supervisor.md)

### Bugs

- [A pipe or a frozen host could read the pool that replaced a lost one](bugs/blank-device-with-a-frozen-host.md)
- [A clone marked its frozen original as off](bugs/clone-of-a-frozen-host.md)
- [`down` beside an application tore a native pool file](bugs/down-tore-native-pool-file.md)
- [`fence --node` accepted a running host](bugs/fence-of-a-running-host.md)
- [A host that crashed during its fence agent was powered off after its reboot](bugs/fence-target-of-an-earlier-boot.md)
- [A handover to the standby hid a failed write-back, or left a pool file that was refused](bugs/handover-lost-the-pool-file-state.md)
- [The fence agent got the plug of a host whose name differed only in case](bugs/host-names-in-another-case.md)
- [A host's settings were ignored for a referral or with port 443](bugs/host-settings-were-not-found.md)
- [A lost page of pins let a zero-copy mount read another tenant's values](bugs/lost-pin-page.md)
- [A pin without a replica was never repaired](bugs/missing-pin-replica.md)
- [A native join mapped the pool six times](bugs/native-join-maps-the-pool-six-times.md)
- [Faults of one device destroyed etcd's quorum](bugs/one-device-destroyed-the-etcd-quorum.md)
- [A device that had left revived its old shards after a power failure](bugs/outdated-device-after-power-failure.md)
- [The redo log undid the raised tokens of a native pool file](bugs/redo-log-undid-raised-tokens.md)
- [Two bad memories of one shard served stale values](bugs/two-old-device-memories.md)
- [A pool process that could not exit stopped the rack](bugs/unkillable-pool-process.md)
- [Two errors of a pool of devices did not name their cause](bugs/unnamed-causes-on-devices.md)
- [The watchdog could not kill a container's first process](bugs/watchdog-could-not-kill-init.md)

## Registries

### Decisions

- [Blobs that a redirect's target protects](decisions/redirect-credentials.md)
- [The registry client](decisions/registry-client.md)
- [Starts during a registry outage](decisions/registry-outages.md)

### Bugs

- [A cancelled load left an image on another tenant's credentials](bugs/cancelled-load-uses-other-credentials.md)
- [A read got EIO while a ca_file was rewritten](bugs/empty-ca-file-gave-eio.md)
- [A mirror that failed only HEAD changed a tag's image](bugs/failed-head-skipped-a-mirror.md)
- [A failed mirror prevented the anonymous refetch of a public image](bugs/failed-mirror-hid-anonymous-access.md)
- [A failed pull dropped the token of a running container](bugs/failed-pull-dropped-a-valid-token.md)
- [`/healthz` gave 200 beside a mirror that denied every request](bugs/health-beside-a-denying-mirror.md)
- [`/healthz` of a degraded node was wrong beside a stalled or empty mirror](bugs/health-beside-failing-mirrors.md)
- [A degraded node was unhealthy although its mirror worked](bugs/health-with-a-working-mirror.md)
- [A brief failure of a credential helper gave EIO](bugs/helper-failure-gave-eio.md)
- [Three kinds of response that containerd accepts failed a pull](bugs/http-responses-were-refused.md)
- [A hung credential helper delayed each refetch by 60 s](bugs/hung-helper-delayed-refetches.md)
- [A hung mirror delayed a refetch with valid credentials](bugs/hung-mirror-delayed-valid-credentials.md)
- [Restrictions on registries were silently ignored](bugs/ignored-registry-restrictions.md)
- [A credential helper failed if SIGCHLD was ignored](bugs/ignored-sigchld-failed-helpers.md)
- [An image or a registry could direct requests at internal hosts](bugs/images-directed-requests-at-internal-hosts.md)
- [One closed connection at a mirror cost all attempts at a silent registry](bugs/interrupted-mirror-waited-for-silent-registry.md)
- [A pull that ended late restored revoked credentials and an old version](bugs/late-pull-restored-old-credentials.md)
- [A mirror's certificate error counted as a missing image](bugs/mirror-certificate-error-was-a-missing-image.md)
- [A tenant that a mirror denied got the layer that the mirror had supplied](bugs/mirror-denial-gave-a-pooled-layer.md)
- [One failed request to a mirror gave a container EIO](bugs/mirror-outage-was-reported-as-a-denial.md)
- [A mirror that stalled after its first bytes had no fallback](bugs/mirror-stalled-after-its-first-bytes.md)
- [A mirror's status 400 turned the registry's 404 and 403 into an outage](bugs/mirror-status-400-hid-the-registrys-answer.md)
- [One refusal by a mirror's storage gave a container EIO](bugs/mirror-storage-refusal-gave-eio.md)
- [A port with leading zeros bypassed a host's mirrors](bugs/padded-port-bypassed-mirrors.md)
- [A remote mirror got a password over plain HTTP](bugs/plain-http-mirror.md)
- [A registry on port 443 was unreachable if plain HTTP was allowed](bugs/port-443-was-not-tried.md)
- [Behind a proxy, another service's 401 ended a plain registry's retries](bugs/proxy-503-beside-a-denial.md)
- [Behind a proxy, one 503 of a plain registry failed the pull without a retry](bugs/proxy-503-switched-to-another-service.md)
- [Behind a proxy, a registry on port 443 was unreachable if plain HTTP was allowed](bugs/proxy-hid-port-443.md)
- [The proxy's password reached tenants and the log](bugs/proxy-password-in-errors.md)
- [A proxy's address was taken for the registry's](bugs/proxy-was-taken-for-the-registry.md)
- [A redirect to an explicit default port lost it in the Host header](bugs/redirect-dropped-a-default-port.md)
- [Refetches used another tenant's credentials](bugs/refetch-with-other-tenants-credentials.md)
- [A removed mirror's private layer counted as the registry's](bugs/removed-mirror-gave-a-pooled-layer.md)
- [A node kept presenting a replaced client certificate](bugs/replaced-client-certificate-was-ignored.md)
- [A restart deleted the record of `Build/app`](bugs/restart-lost-single-label-registry.md)
- [A mount was never restored after its password had been replaced](bugs/restore-ignored-current-credentials.md)
- [Retries used one dead idle connection after another](bugs/retries-used-dead-connections.md)
- [A revoked pull secret blocked the refetch of the public sandbox image](bugs/revoked-secret-blocked-public-image.md)
- [A revoked tenant kept pulling with a cached token](bugs/revoked-tenant-kept-pulling.md)
- [A revoked token kept running commands, and a full pool refused the revocation](bugs/revoked-token-kept-running.md)
- [With a mirror, a running image lost its origin page](bugs/running-image-lost-its-origin-with-a-mirror.md)
- [Reads got EIO from a registry that never failed](bugs/slow-registry-failed-reads.md)
- [A slow registry stalled another tenant's read of a large span](bugs/slow-registry-stalled-another-tenants-large-span.md)
- [Queued reads got EIO beside a stalled mirror](bugs/stalled-mirror-failed-queued-reads.md)
- [Beside a keeper, a starting node waited for a stalled registry](bugs/start-beside-a-keeper-waited-for-a-registry.md)
- [After a power loss, a node served nothing while it waited for a registry](bugs/start-waited-for-a-registry.md)
- [A `HOST:443` table did not apply to a redirect target](bugs/table-with-default-port-was-ignored.md)
- [A new package replaced the helper of a running node](bugs/upgrade-replaced-the-mount-helper.md)
- [A stale or wrong address redirected a rack](bugs/wrong-address-redirected-rack.md)
- [A mirror's wrong bytes failed pulls and reads although the registry was right](bugs/wrong-mirror-bytes-had-no-fallback.md)
- [A refused token before an outage kept the grace](bugs/refused-token-before-an-outage.md)
- [A failed pull ended the grace of a tag's pooled version](bugs/failed-pull-moved-the-grant-of-a-tag.md)
- [A mirror's refusal did not end the outage grace](bugs/mirror-denial-kept-grace.md)
- [A start index without its blobs ended the outage grace](bugs/missing-index-blob-ended-outage-grace.md)
- [During an outage, a tag ran the version before its last pull](bugs/outage-tag-ran-replaced-version.md)
- [A refused client certificate counted as an outage](bugs/refused-client-certificate-counted-as-outage.md)
- [A removed system authority stayed trusted](bugs/removed-authority-stayed-trusted.md)
- [A slow pull replaced the outage grant of a later pull](bugs/slow-pull-reverted-a-grant.md)

## Images

### Decisions

- [Cleaning that any failure leaves finishable or abortable](decisions/abortable-cleaning.md)
- [Tables are read with `pread`, and each block is verified](decisions/checked-table-reads.md)
- [Many pulls at once](decisions/concurrent-pulls.md)
- [A node's records are in SQLite, and one lease table keeps its images](decisions/image-leases.md)
- [The layout of images in the pool](decisions/image-tables.md)
- [Starting an image before its layers are verified](decisions/lazy-starts.md)
- [The last check before a mount is handed out](decisions/manifest-check.md)
- [Inflating one gzip stream on several cores](decisions/parallel-inflate.md)
- [Pinned images](decisions/pinned-images.md)
- [Bounds on a node's refetches](decisions/refetch-bounds.md)
- [Refetching under failures](decisions/refetching.md)
- [Waiting for another node's load](decisions/slow-loaders.md)
- [Limits on waiting reads and on layer loads](decisions/waiting-reads-and-load-limits.md)
- [A model's raw layer is a virtual tar archive](decisions/model-artifacts.md)

### Bugs

- [While an fsync blocked, a node evicted the images of running containers first](bugs/blocked-fsync-evicted-running-images.md)
- [Nodes on busy cores took each other's loads over](bugs/busy-cores-caused-takeovers.md)
- [A pull that began first and resolved its tag last lost its newer version](bugs/delayed-pull-lost-new-version.md)
- [Descriptors, and the tables of 0.1.0](bugs/descriptors-and-outdated-tables.md)
- [An intact image file of a block device was reported as damaged](bugs/device-image-was-reported-as-damaged.md)
- [A layer in another format was reported as corrupt, or read as empty](bugs/foreign-layer-formats.md)
- [An image whose `/dev` is a symbolic link changed a host directory](bugs/image-with-a-link-at-dev.md)
- [Eight pulls of large configurations took gigabytes](bugs/large-configurations-in-parallel.md)
- [Pulls of large manifests or configurations waited for other tenants](bugs/large-documents-waited-across-tenants.md)
- [`remove` refused the name that `images` listed for `Build/app`](bugs/listed-name-was-another-image.md)
- [A load evicted its own pooled base layer](bugs/load-evicted-its-own-base-layer.md)
- [One lost write of an image record broke containers at the node's next restart](bugs/lost-record-write-broke-a-restart.md)
- [After a failed write-back of a table, an image's files read as zeros](bugs/lost-table-write-served-zeros.md)
- [A lost page of a thread table let a revoked node store](bugs/lost-thread-table.md)
- [Before Linux 6.10, the manifest check accepted any EROFS mount](bugs/manifest-check-on-loop-devices.md)
- [A 6 KB image took 3.4 GiB of a node's memory](bugs/merge-memory-without-a-budget.md)
- [Four pulls of a 19 KB image blocked every tenant's first pulls](bugs/merges-blocked-other-tenants.md)
- [Lists of images that the pool cannot hold](bugs/missing-image-lists.md)
- [Paced lookups delayed the takeover of a load](bugs/paced-lookups-delayed-takeovers.md)
- [A 3 KB image stored 826 MB of tables](bugs/page-records-of-sparse-files.md)
- [The protector copied a deleted table back to the disk](bugs/protector-restored-deleted-tables.md)
- [`RackPoolPullsFailing` fired below its threshold](bugs/pull-alert-fired-below-its-threshold.md)
- [A refetch failed if the node could not store the layer's table](bugs/refetch-needed-table-space.md)
- [An evicted layer was refetched once for each repository](bugs/refetch-repeated-for-each-repository.md)
- [A removed image's access survived another tenant's pull](bugs/removed-image-access.md)
- [A restart removed the layers of a start in a user namespace](bugs/restart-removed-id-mapped-layers.md)
- [A read waited for ever for a span that a full pool could not pass on](bugs/served-span-with-a-full-index.md)
- [A registry's stall of 2 s failed a read during a long refetch](bugs/short-stall-failed-a-long-refetch.md)
- [A slow restore deleted the image of a running container](bugs/slow-restore-deleted-a-running-image.md)
- [Two image tests that failed once on busy cores](bugs/slow-takeover-in-download-counts.md)
- [Slow ticks ranked a running container's image below a finished job's](bugs/slow-ticks-evicted-a-running-image.md)
- [A layer of small gzip members had no checkpoints](bugs/small-gzip-members-had-no-checkpoints.md)
- [A full index and a nearly full disk made a node fetch a span for most pages](bugs/span-refetched-for-each-displaced-page.md)
- [A start on an overloaded link had no timeout](bugs/starts-have-no-timeout.md)
- [Every start counted against a registry's pull quota](bugs/starts-used-the-pull-quota.md)
- [Over TCP, a loader that was being stopped kept its load for over 2 s](bugs/stopped-tcp-loader-kept-its-load.md)
- [The unread pages of a mount evicted a running image](bugs/unread-pages-evicted-a-running-image.md)
- [After a registry outage, a node that waited for another's refetch failed its read](bugs/waiting-node-failed-a-read-after-an-outage.md)
- [A node that waited for another's rebuild of a layer table failed its read](bugs/waiting-node-failed-a-read-during-a-table-rebuild.md)
- [A waiting read ignored tenants that mounted its layer later](bugs/waiting-read-ignored-new-tenants.md)
- [One tenant's waiting threads blocked every tenant's uncached reads](bugs/waiting-threads-blocked-other-tenants.md)
- [A stray store could cut another node's link](bugs/writable-switch-state.md)
- [A confirmed tree refetched only from its first repository](bugs/confirmed-tree-refetched-from-one-repository.md)
- [An error page gave a running container `EIO` at once](bugs/error-page-failed-a-refetch.md)
- [An error page during a fill killed an image's containers in the whole rack](bugs/error-page-rejected-an-index.md)
- [One failed attempt of a fill failed its waiting reads](bugs/failed-attempt-ended-waiting-reads.md)
- [A lazy read ignored `images.retry_timeout`](bugs/lazy-read-ignored-retry-timeout.md)
- [`optimize` failed once the registry had deleted another referrer](bugs/optimize-after-registry-garbage-collection.md)
- [Two cases in which an image's bytes are read again](bugs/pages-that-are-fetched-again.md)
- [Another repository's pull repeated a load after a stall of 3 s](bugs/other-repository-repeated-a-load-after-3-s.md)
- [Concurrent fills downloaded a shared layer once each (I19)](bugs/concurrent-fills-repeated-a-layer.md)
- [A lazy read timed out while its fill waited for another image's load](bugs/read-timed-out-during-a-shared-load.md)
- [A denied fill failed reads of pooled pages while the pool was unreachable](bugs/denied-fill-did-not-wait-for-the-pool.md)
- [A mirror's error page failed reads at once, if the registry refused the node](bugs/mirror-error-page-failed-reads.md)
- [On busy cores, loads were taken over late, or needlessly (I9)](bugs/steal-time-misled-load-takeovers.md)
- [After a restart during a fill, pooled pages needed the registry](bugs/restart-hid-the-pages-of-a-fill.md)
- [A reverted page of a node's database gave old records](bugs/reverted-database-page.md)
- [A second lazy start of an image gave its containers `EIO`](bugs/second-fill-deleted-refetch-source.md)
- [A lazy read failed with an old denial](bugs/stale-denial-failed-a-lazy-read.md)
- [A lazy read kept its denial after a successful pull](bugs/lazy-read-failed-after-a-repeated-pull.md)
- [During an outage, a start with a rebuilt layer waited for every retry](bugs/outage-pull-checked-a-rebuilt-layer.md)
- [A fill of a deleted repository ignored the tenant's verified copy of its layer](bugs/fill-ignored-a-layer-of-another-repository.md)
- [While its registry is silent, a fill ignores the tenant's verified layer (open, I25)](bugs/silent-registry-hides-a-verified-layer.md)
- [A lazy read outlasts `images.retry_timeout` while its layer is truncated (open, I24)](bugs/truncated-layer-extends-a-lazy-read.md)
- [After a restart during a fill, an evicted index hid pooled pages](bugs/evicted-index-hid-the-pages-of-a-fill.md)
- [With unwritable records, a lazily started container got `EIO`](bugs/unrecorded-verdict-failed-a-lazy-read.md)
- [Zero-copy layers are verified only once](bugs/zero-copy-layers-are-verified-once.md)

## Mounts and containers

### Decisions

- [Container start and file walks through FUSE](decisions/fuse-latency.md)
- [Keeping a FUSE mount alive when its daemon is killed](decisions/fuse-restart.md)
- [Inode numbers that survive a double](decisions/inode-numbers.md)
- [One EROFS mount for each layer](decisions/layer-mounts.md)
- [Layers in a mount namespace of their own](decisions/mount-namespaces.md)
- [Looking paths up in the container's own overlay](decisions/overlay-lookups.md)
- [Page size and read-ahead](decisions/page-size-and-read-ahead.md)
- [The fixed latency of a start](decisions/start-latency.md)
- [The processor time of a first start](decisions/start-processor-time.md)
- [Replaying what a start reads](decisions/start-traces.md)
- [The warm start](decisions/warm-start.md)
- [Containers that map the pool](decisions/zero-copy-containers.md)
- [Zero-copy starts that read only what the container reads](decisions/zero-copy-starts.md)

### Bugs

- [An atomic publish was refused although the pool had space](bugs/atomic-publish-refused-after-damage.md)
- [Two differences from containerd's overlayfs that remain](bugs/calls-and-runtimes-that-still-differ.md)
- [`down` missed a container that had called chroot](bugs/chrooted-container.md)
- [Hard-linked files of two layers could still have one inode number](bugs/colliding-inode-ranges.md)
- [`down` missed a container that had called pivot_root](bugs/container-after-pivot-root.md)
- [A container outlived both processes of `run`](bugs/container-outlived-both-run-processes.md)
- [A container refetched with the credentials of a later pull](bugs/container-took-a-later-pulls-tenant.md)
- [A zero-copy container survived the loss of its pool after a `chmod`](bugs/copied-up-mapping-of-a-lost-pool.md)
- [`df` hung after `leave` of a dead node, and after a failed start](bugs/df-hung-after-failed-start.md)
- [`df` hung after `leave`](bugs/df-hung-after-leave.md)
- [`down` left zero-copy layers pinned and unmonitored](bugs/down-and-zero-copy-layers.md)
- [`down` failed beside a paused keeper](bugs/down-failed-beside-paused-keeper.md)
- [`down` failed for a root that cannot change its group](bugs/down-needed-cap-setgid.md)
- [`down` waited for a stopped `run`](bugs/down-waited-for-a-stopped-run.md)
- [A failed rename exposed an empty mount point as a layer](bugs/empty-layer-after-a-failed-rename.md)
- [An overlay took an empty mount point for a layer](bugs/empty-mount-point-as-a-layer.md)
- [`fault heal --node` refused a cut application](bugs/heal-refused-a-cut-application.md)
- [An invalid primary gid ran a container in group 0](bugs/invalid-primary-gid.md)
- [`down --keep-pool` lost the paths of `mount`](bugs/keep-pool-lost-mount-paths.md)
- [A pod kept a dead image volume](bugs/lost-image-volume.md)
- [A lost shard failed containers although the registry was up](bugs/lost-shard-failed-containers.md)
- [A file with lost writes was accepted after a remount](bugs/lost-writes-accepted-after-a-remount.md)
- [A `mount` path was refetched with another tenant's credentials](bugs/mount-path-used-another-tenant.md)
- [`mount` paths stayed absent after a restart on a full disk](bugs/mount-paths-absent-after-a-full-disk.md)
- [One tenant's images could use the whole table budget or all of `fs.mount-max`](bugs/one-tenant-took-all-tables-and-mounts.md)
- [New mounts kept an earlier release's wrong capabilities](bugs/outdated-tree-after-upgrade.md)
- [A block device's backup was refused from a pipe](bugs/piped-device-backup-was-refused.md)
- [A power loss deleted the path of `rackpool mount`](bugs/power-loss-lost-a-mount-path.md)
- [`prefetch` succeeded with nothing resident](bugs/prefetch-skipped-spilled-pages.md)
- [A refused join marked a stopped pool file as in use](bugs/refused-join-marked-a-stopped-file.md)
- [A refused node id stayed the machine's default](bugs/refused-node-id-stayed-default.md)
- [A refused start deleted a kept pool](bugs/refused-start-deleted-kept-pool.md)
- [`remove` broke a container that had the image's mount as a volume](bugs/removed-image-as-volume.md)
- [Removing the package left the mount keeper](bugs/removed-package-left-the-keeper.md)
- [A file in a volume got the bytes of another layer's file](bugs/repeated-inode-numbers.md)
- [A node that restarted through a link forgot its overlays](bugs/restart-through-a-link-forgot-overlays.md)
- [Restore served the value of a refused put](bugs/restore-and-refused-puts.md)
- [`rackpool run` exited with 0 after losing output](bugs/run-loses-output.md)
- [`run` lost a signal that arrived while runc ran](bugs/run-lost-early-signal.md)
- [A signal during a slow `execve` made `run` exit with 2](bugs/run-signal-during-execve.md)
- [`rackpool run` mishandled signals, terminals and `NOTIFY_SOCKET`](bugs/run-signals-and-terminals.md)
- [A paused `run` started its container without a layer](bugs/run-without-a-layer.md)
- [A short registry outage at a node's start destroyed a container's files](bugs/short-outage-dropped-a-kept-tree.md)
- [A starting container kept a lost mount](bugs/starting-container-kept-a-lost-mount.md)
- [`run -t` added carriage returns to early output](bugs/terminal-carriage-returns.md)
- [`run --tty` lost output after the container had reopened its terminal](bugs/terminal-output-after-reopen.md)
- [The caller's umask restricted a container's mount points](bugs/umask-restricted-mount-points.md)
- [A layer that was unpacked across a lost mount had wrong owners and modes](bugs/unpack-across-lost-mount.md)
- [`remove` broke a volume at its own position in a parent volume](bugs/volume-at-its-position-in-a-parent-volume.md)
- [`remove` broke a volume that had the same path as on the host](bugs/volume-at-the-hosts-path.md)
- [A later volume hid the volumes under it](bugs/volume-hidden-by-later-parent.md)
- [An image's `VOLUME` had the wrong owner in a user namespace](bugs/volume-in-a-user-namespace.md)
- [`remove` broke a volume inside another volume](bugs/volume-inside-another-volume.md)
- [`remove` broke a volume whose path ended as the host's does](bugs/volume-under-a-prefix.md)
- [A new pool deleted the witness of a pool whose disk was unmounted](bugs/witness-deleted-while-unmounted.md)
- [One failed write-back made every `rackpool run` fail](bugs/write-back-error-blocked-run.md)
- [A registry's wrong blob at a restart deleted a mount's record](bugs/wrong-blob-deleted-a-mount.md)
- [DAX mounts that showed reused memory](bugs/zero-copy-leaks.md)

## containerd and Kubernetes

### Decisions

- [Access to an image is checked at the mount](decisions/access-check-at-the-mount.md)
- [containerd's settings for registries](decisions/containerd-registry-settings.md)
- [The containerd snapshotter](decisions/containerd-snapshotter.md)
- [Operating under Kubernetes](decisions/kubernetes.md)
- [The chart installs a service of the host](decisions/helm-chart.md)

### Bugs

- [A checkpoint image gave a container another tenant's layers](bugs/checkpoint-bypassed-the-proxy.md)
- [A committed layer had empty files after a power loss](bugs/commit-before-power-loss.md)
- [A running container lost its image after a commit of its snapshot](bugs/commit-under-running-container.md)
- [A damaged snapshot record cost its image's record](bugs/damaged-snapshot-record-lost-its-image.md)
- [One damaged snapshot record stopped the whole snapshotter](bugs/damaged-snapshot-record-stopped-all.md)
- [`kubectl debug` ran another tenant's image](bugs/debug-container-ran-another-tenants-image.md)
- [A pod read with the revoked secret of a pod of the namespace `default`](bugs/default-namespace-kept-snapshots.md)
- [The snapshotter left a connection silent while gRPC waited for a descriptor](bugs/grpc-left-connections-silent.md)
- [A single node did not start under a low thread limit](bugs/grpc-under-thread-limit.md)
- [An image without layers kept other tenants' removed pull secrets](bugs/image-without-layers-kept-pull-secrets.md)
- [One large image configuration kept all removed images' pull secrets](bugs/large-configuration-kept-pull-secrets.md)
- [No pod started after the sandbox image's record was damaged](bugs/lost-sandbox-image-record.md)
- [`containerd-config --merge` printed settings that could not work](bugs/merge-with-conflicting-settings.md)
- [A new node missed containerd's handshake](bugs/missed-containerd-handshake.md)
- [A moving tag gave another tenant's pod its new image](bugs/moved-tag-gave-other-image.md)
- [Every pull of a moved tag failed if its old image had no record named by its id](bugs/moved-tag-without-id-record.md)
- [A removed image kept its record and its tables](bugs/override-kept-removed-image.md)
- [A pod of the namespace `default` replaced the node's credentials](bugs/pod-replaced-the-nodes-credentials.md)
- [A pod's pull secret hid the credentials of a mirror](bugs/pod-secret-hid-mirror-credentials.md)
- [Pods ran as root in spite of the image's `USER`](bugs/pods-ran-as-root.md)
- [A pod that started right after its pull used another tenant's credentials](bugs/prompt-pod-used-another-tenants-credentials.md)
- [A removed image's pull secret stayed with a shared base layer](bugs/pull-secret-of-a-shared-base-layer.md)
- [A removed image's pull secret stayed while another image extended it](bugs/pull-secret-of-an-extended-image.md)
- [The manifest that containerd selected could be a checkpoint](bugs/second-manifest-could-be-a-checkpoint.md)
- [A pod used another tenant's credentials if containerd selected another manifest](bugs/second-manifest-lost-its-tenant.md)
- [A slow pull blocked every pod's start](bugs/slow-pull-blocked-pod-starts.md)
- [A healthy node kept its taint after a lost reply](bugs/taint-after-a-lost-reply.md)
- [The taint service's user could change more than its taint](bugs/taint-user-permissions.md)
- [After the pool starts empty, one new host stops the pods of all other hosts](bugs/changed-node-id-breaks-containerd.md)
- [The secret of a removed, lazily started image stayed on the node](bugs/confirmed-tree-kept-a-secret.md)
- [After `down`, another automatic id moved containerd's socket](bugs/down-moved-containerds-socket.md)
- [A new start used the unverified tree of a replaced signer](bugs/replaced-signer-kept-its-pending-tree.md)
- [A refused removal replaced the taint service's kubeconfig](bugs/refused-removal-replaced-the-kubeconfig.md)
- [A rejected claim blocked the real image outside the proxy](bugs/rejected-claim-blocked-the-real-image.md)
- [The installer deletes a retagged sandbox image, and no pod starts afterwards](bugs/installer-removes-a-retagged-sandbox-image.md)
- [A container of a lazily pulled image lost its writable layer after `down`](bugs/lazy-snapshot-unusable-after-down.md)
- [The proxy withholds a private mirror's password from containerd](bugs/proxy-withholds-a-mirrors-password.md)
- [The authorisation of a removed image started new containers](bugs/removed-authorisation-started-new-containers.md)
- [The documented removal of a second node reinstalled RackPool on the first](bugs/second-node-removal-reinstalled-the-first.md)

## Backups

### Decisions

- [Listing, erasing and backing up keys](decisions/backups.md)
- [A consistent export](decisions/consistent-export.md)
- [The backup of a nearly full pool did not import whole](decisions/import-packing.md)

### Bugs

- [A backup kept the keys that were published atomically and erased during the export](bugs/backup-kept-erased-keys.md)
- [An export on a block device could not be imported](bugs/block-device-import.md)
- [An early error of `export` damaged the earlier backup](bugs/early-export-error-damaged-a-backup.md)
- [An export to /dev/stdout replaced the file behind it](bugs/export-replaced-a-named-descriptor.md)
- [An export replaced a pool file](bugs/export-replaced-a-pool-file.md)
- [An export replaced the progress witness of a pool file](bugs/export-replaced-a-progress-witness.md)
- [An export's summary line damaged the export](bugs/export-summary-damaged-the-export.md)
- [An export replaced a symbolic link whose target did not exist](bugs/export-through-links.md)
- [An export to a descriptor damaged the earlier backup](bugs/export-to-a-descriptor-damaged-a-backup.md)
- [An export to a failing device exited with 0](bugs/export-write-errors.md)
- [A failed export destroyed the backup on a block device](bugs/failed-export-destroyed-device-backup.md)
- [A backup of a tenant at its quota did not import](bugs/import-at-quota.md)
- [An import skipped the second of two padded exports](bugs/import-skipped-a-padded-export.md)
- [An import skipped a second export after unaligned padding](bugs/import-skipped-an-unaligned-export.md)
- [A slow export beside large atomic publishes was always cancelled](bugs/slow-export-was-cancelled.md)
- [The backup of a small full pool does not import whole](bugs/small-full-pool-does-not-import.md)
- [A backup kept the keys that were erased after its scan had read them](bugs/backup-kept-scanned-keys.md)
- [An import made revoked tokens valid again](bugs/import-revived-revoked-tokens.md)
- [A killed `restore` lost own quotas and a grown node count](bugs/interrupted-restore-lost-limits.md)
- [The temporary file of scanned keys made an export fail](bugs/key-file-filled-the-exports-disk.md)
- [An export's output damaged a backup that the command could not read](bugs/messages-damaged-an-unreadable-backup.md)
- [A rotated token stayed valid after the import of a newer backup](bugs/newer-backup-kept-a-revoked-token.md)
- [The rescue after a lost shard revoked tokens that nobody had revoked](bugs/incomplete-export-revoked-valid-tokens.md)
- [A pool file on a read-only file system could not be exported](bugs/no-export-from-a-read-only-disk.md)
- [A restore dropped the values of levels whose directory was damaged](bugs/restore-dropped-levels.md)
- [After `restore`, values stopped expiring and backups lost them](bugs/restore-erased-the-time.md)
- [One tenant's token limit aborted every import](bugs/token-limit-aborted-an-import.md)
- [A restored torn file can have a part of an atomic publish, or a put that failed](bugs/torn-file-splits-atomic-publishes.md)

## Commands, services and packaging

### Decisions

- [The command and its control socket](decisions/command-line.md)
- [Exhausted resources](decisions/exhausted-resources.md)
- [Expiry of values](decisions/expiry.md)
- [The Redis gateway](decisions/gateway.md)
- [One request for a put, and a pipelined executor](decisions/one-request-puts.md)
- [Cold starts of unmodified images](decisions/parallel-ranges.md)
- [Finding, stopping and cleaning up a rack's processes](decisions/process-tracking.md)
- [Replicated shards](decisions/replicated-shards.md)
- [On a congested link, a node runs two starts at a time](decisions/start-queue.md)
- [The systemd units](decisions/systemd-units.md)
- [Requests that wait](decisions/waiting-requests.md)
- [Starts of pooled images: folios, idle trees and prefetch](decisions/warm-nodes.md)
- [When a read of an image fails](decisions/when-a-read-fails.md)

### Bugs

- [A new application inherited the delay of a dead one](bugs/application-inherited-a-delay.md)
- [Each registry request read all system authorities](bugs/authorities-read-for-each-request.md)
- [A change count or a serial number recurred](bugs/change-counts-recurred.md)
- [A closed standard stream became the pool file](bugs/closed-standard-streams.md)
- [`leave` and `fault restart` bypassed the systemd units](bugs/commands-bypassed-the-units.md)
- [Commands exited with 0 for work that they had not done](bugs/commands-reported-unfinished-work.md)
- [`down` failed on a full btrfs](bugs/down-on-a-full-btrfs.md)
- [An empty option took the next argument](bugs/empty-option-took-the-next-argument.md)
- [A failed first start deleted saved values](bugs/failed-first-start-deleted-values.md)
- [A unit's former node id stayed the default](bugs/former-node-id-stayed-default.md)
- [The cut of an application could not be healed](bugs/healing-applications.md)
- [Denials that did not end the outage grace](bugs/hidden-denials.md)
- [`run` turned a read error of its standard input into the end of the input](bugs/input-error-as-end-of-input.md)
- [`list | head` left a stopped rack's file marked as in use](bugs/interrupted-commands.md)
- [An interrupted first start on NFS left an unusable pool file](bugs/interrupted-creation-without-o-tmpfile.md)
- [Nodes rejected an invalid image one after another](bugs/late-rejection.md)
- [`leave` of a former node id stopped the live node](bugs/leave-of-former-id-stopped-live-node.md)
- [A locale with digit grouping let a fenced node overwrite a saved value](bugs/locale-in-paths.md)
- [A native pool file replayed a pending put after a power loss](bugs/pending-request-after-a-power-loss.md)
- [`down` and `remove` missed processes that list no mount](bugs/processes-without-a-listed-root.md)
- [SIGHUP killed the pool process before it marked its file](bugs/sighup-killed-the-pool-process.md)
- [`rackpool.service` restarted no dead process](bugs/single-machine-unit-restarted-nothing.md)
- [A slow start lost its layers after a node's restart](bugs/slow-start-across-a-restart.md)
- [Any command converted the pool of a running 6974bd1 rack](bugs/status-converted-a-running-rack.md)
- [`sudo down` hid the failed writes of a user's pool file](bugs/sudo-down-hid-write-errors.md)
- [`sudo down` skipped a pool file in a supplementary group's directory](bugs/sudo-down-lacked-supplementary-groups.md)
- [`sudo down --keep-pool` left a user's pool in `/dev/shm`](bugs/sudo-down-left-a-pool-in-memory.md)
- [--tenant took the next option as its value](bugs/tenant-option-consumed-the-next-option.md)
- [Batched commands outlived their token and their time to live](bugs/batched-commands-outlived-their-checks.md)
- [A busy, healthy gateway lets its watches expire](bugs/busy-gateway-aborts-watches.md)
- [`DEL` replied `TRYAGAIN` after it had erased keys](bugs/del-invited-a-retry-after-erasing.md)
- [`EXEC` committed after an oversized `WATCH`](bugs/exec-committed-after-an-oversized-watch.md)
- [One `EXEC` took gigabytes](bugs/exec-exceeded-the-buffer-limit.md)
- [The gateway called documented commands unknown](bugs/gateway-called-its-stubs-unknown.md)
- [`--gateway-listen` kept the settings file's address](bugs/gateway-flag-kept-the-files-address.md)
- [`SCAN` with an invented odd cursor replies `CORRUPT` in an intact pool](bugs/invented-scan-cursor-reports-damage.md)
- [Pipelined `GET`s missed a short-lived key](bugs/pipelined-gets-missed-a-short-lived-key.md)
- [A port in use was reported as "Success"](bugs/port-in-use-reported-as-success.md)
- [A repeated `resize` skipped the node that had failed to start](bugs/repeated-resize-skipped-a-failed-node.md)
- [An uncontended `EXEC` on a slow link never committed](bugs/slow-exec-never-committed.md)
- [Small connections took all of the gateway's buffers](bugs/small-connections-took-all-buffers.md)
- [Other tenants' `MGET`s make a tenant's `MGET` wait, and reply `TRYAGAIN`](bugs/snapshots-of-other-tenants-fail-mget.md)
- [`WATCH` was slow, and aborted without a write](bugs/watch-was-slow-and-aborted-needlessly.md)
- [Wrong passwords delayed every tenant's `AUTH`](bugs/wrong-passwords-delayed-all-tenants.md)
- [An uncontended `EXEC` replied `TRYAGAIN` if its second transfer was slower](bugs/slower-second-transfer-failed-an-exec.md)
- [A `SET` with a time to live could fail the plain `SET`s of its batch](bugs/missing-clock-failed-plain-sets.md)
- [Wrong passwords with distinct tenant names delay every new connection](bugs/wrong-tenant-names-delay-authentication.md)

## Tests, benchmarks and the build

### Decisions

- [An independent check of append-only segments](decisions/checking-segments.md)
- [Making CI fit in 20 minutes](decisions/ci-time.md)
- [containerd as the oracle for images](decisions/containerd-as-oracle.md)
- [Tests of deadlines ran on an overloaded machine](decisions/deadline-tests.md)
- [Stale lines that a checksum hid](decisions/hidden-stale-lines.md)
- [Seeds and 1,000-node runs before 0.2.0](decisions/large-rack-campaigns.md)
- [Comparing generated images with containerd's overlayfs](decisions/overlayfs-oracle.md)
- [Recovery, and the Spin models](decisions/recovery-and-models.md)
- [The check before the release](decisions/release-check.md)
- [Release 0.3.0: its targets, its cuts and its check](decisions/release-0.3.0.md)
- [Upgrades, the package and earlier bugs, checked for 0.3.0](decisions/release-0.3.0-upgrade-check.md)
- [The replay runner](decisions/replay.md)
- [The deterministic simulator](decisions/simulator.md)
- [Reading the code against its specifications](decisions/specification-review.md)
- [The start benchmark](decisions/start-benchmark.md)
- [Judging a fence against steal time](decisions/steal-time-and-false-fences.md)
- [Stored seeds did not keep their schedules, or detect their defects](decisions/stored-seeds.md)
- [Checking histories of real processes](decisions/torture-checker.md)
- [Slices hid violations from the register checker](decisions/torture-slices.md)

### Bugs

- [An aborted replay reported `leaked_bytes: 0`](bugs/aborted-replay-reported-no-leak.md)
- [The contention tests exhausted the machine's memory](bugs/contention-tests-exhausted-memory.md)
- [Five tests failed intermittently through their own faults](bugs/intermittent-test-failures.md)
- [The headers and the manual contradicted each other](bugs/manual-contradictions.md)
- [A short torture run could end without one of its faults](bugs/missing-torture-faults.md)
- [Replaced tests checked less than their predecessors](bugs/replaced-tests-that-checked-less.md)
- [A test's own sync made its disk read-only](bugs/sync-aborted-the-journal-of-a-test-disk.md)
- [The system tests left a containerd shim behind](bugs/system-tests-left-a-shim.md)
- [A test lost its registry's port](bugs/test-ports.md)
- [One wild store excused all later damage in a torture run](bugs/torture-damage.md)
- [Torture failed at 1,000 `file` nodes, and two fixes were undone](bugs/torture-failures-on-a-slow-machine.md)
- [What the independent check found](bugs/torture-findings.md)
- [A raised timeout, and a timer without a test](bugs/weak-tests.md)
- [containerd dropped a short container's output, and a test failed](bugs/containerd-dropped-a-short-containers-output.md)
- [Open leads](bugs/open-leads.md)

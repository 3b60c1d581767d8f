# Open leads

What the model-run fixes, tests and reviews after release 0.3.0 left untested or unverified. A lead comes from reading the code unless it says that it was seen,
and a later change may have removed it. Confirmed bugs are in the [known issues](../../docs/known-issues.md).

## Leads

**Several devices**
- An excluded device that misses over 32 partial seedings may need `down`. So may one that stops just after storing a map that no peer saw, once the others have seeded without it.
- A drained machine that is reused without `down` in a smaller rack hangs it.
- Refuted: a conversion beside a stopped etcd with an earlier pool's map deletes nothing. Each start of all devices draws a new key, and no device adopts a map that does not descend from its own
  (`test_conversion_beside_a_stopped_etcd_with_an_earlier_pool_keeps_its_values`).
- Refuted from the code: `pool.etcd` that lists two clusters forks no map once all devices are upgraded. A seeding needs the same value at every device and begins a branch, after which no proposal matches the other cluster.
- If the other copy's device dies within 2 s of a disk's failure, the shard waits for that disk.
- If a replaced device's old IP address drops packets silently, an idle node's old connection can stall for 2 s.
- A converted `file` pool keeps its tick of 4 ms over TCP, where a new pool has 16 ms, so it should renew four times as often.
- Seen: `device add` once stalled on 0.3.0 with no move, for an unknown cause; 28 contended runs of the new code passed. On three overloaded cores, 175 calls in 11 minutes exceeded 500 ms in drains, and 7 exceeded 2 s in failovers (J26).
- Not examined: the ignored `cluster_id`, the renamed flag of etcd 3.7, links that lose only large packets, and devices that starve their etcd members.

**Stops, backups and resizes**
- Seen: with one device, `down` in a copy of a non-root rack directory fences the original's nodes. A stray file in `nodes/pool.snapshot` makes `down` fail. After a reboot without `down`, `up` first advises `fault restart --all`, which does not bring the pool back.
- Seen once each: `up --transport tcp` failed with "in use" just after the last application ended. Puts beside devices near their cgroup limit failed with `full` after a repair. `status` ignores a node's recorded list of devices.
- Several devices of a non-root user have no holder, so a logout after a kill of all of them loses the pool, as does a disk that fills during the stop that follows a logout.
- Not tested: an application's `leave` after a logout beside a full disk, and a change of the automatic id beside a real containerd or zero-copy containers.
- A kill just after a start retires its snapshot, followed by a power failure, loses the pool.
- The last `leave` reserves no disk space, so ignoring its error and rebooting loses the pool.
- `down --keep-pool` exits with 0 beside an attached application, whose own `leave` saves the pool.
- `restore` may not recover index levels after a killed growth, or in a full pool. One that is killed late does not repeat its report of lost values.
- An export file does not record that it is incomplete; only the command's message and exit code do.
- A token that 0.3.0 revoked is recognised only while its list names it. Own quotas that 0.3.0 set are not repaired, and writes are admitted until a lost quota's recount.
- A `resize` that is killed during a failed start still skips that node.
- Not examined: the sizes of `resize` after a power failure, `resize` beyond a cgroup's memory limit, `repair` and `tenants` exiting with 4 on stopped pools, and the 30-minute limit of `reboot.target`.

**Values and expiry**
- An upgraded tail with a wrong clock behind a head of 0.3.0 may get a wrong time.
- A native pool that moves to a host which was no standby compares wall clocks. The manual says so, but it is not shown to be forced.
- The library, the C API and `rackpool put` compute the expiry before they wait for space, so that wait counts against the time to live.
- A read's erase of an expired value waits for another call's key reservation.
- A deferred recount waits 64 µs for each bucket on one node: hours for the largest index, and for ever if all nodes are short-lived.
- Seen: `get_batch` of 256 keys beside 8 atomic writers, on links delayed by 5 ms and busy cores, took 6 to 9 s, and 5.9 s without erases. The predicted `timeout` occurred in none of 10 runs.
- Not examined: the race in `claim_node_id`, a refusal that a restart repeats, and the earlier leads about waits and fences only.

**Gateway**
- No wrong answer: `UNKNOWN` for a partial `DEL`. Each key has changed once or never, as the manual says, and the reply has the count.
- Not the gateway's to fix: by its source, go-redis repeats a whole pipeline whose first reply is `TRYAGAIN`, although later commands can have taken effect. Each reply is
  true, and a server cannot see where a pipeline ends. go-redis also repeats one after a closed connection or a timeout, with Redis too. `MaxRetries: -1` disables all three.
- One tenant in 2,002 shares another's signature, and waits with it.
- Seen: contended transactions block their own tenant for up to 5 s each, and one pipeline took 11.7 s under jitter.
- `EXPIRE` in a full pool, and a writing `EXEC` that reads an absent key at a full quota, get `OOM`. Both are only documented.
- Not examined: the gateway's undocumented conditions.

**Images and Kubernetes**
- Refuted from the code: a lost shard rejects no correct start index. A rejection takes two `corrupt` attempts in a row, and once a node's map has a lost shard,
  `PoolAccess` runs no operation, and reports the pool as degraded.
- A fill of a deleted repository cannot use a layer that the tenant has verified from another repository only on another node, or with another compression. While one of its layers has no source, it cannot refetch the others' evicted pages.
- A restart during a fill hides the pooled pages whose receipts were evicted, until the registry answers.
- A denied fill can wait 30 s after a pull that rebuilt its layer on another node, or that ended during the fill's failing attempt.
- I14 has no small fix: no page records a denial, so a node that rejoins cannot tell whether one has followed its pull. It would have to ask the registry again.
- The installer still removes a local tag in a pulled repository, and an import with a `NAME@DIGEST` name whose archive has containerd's source annotation.
- With `AlwaysPullImages`, an upgrade with wrong registry settings passes the installer's health check, and its repair pod cannot be pulled.
- A node that has moved to another release keeps getting the first release's removal jobs.
- containerd's forwarded pull does not use a mirror that only the node's settings name, even with `fall_back_to_registry = false`.
- An HTTP proxy's 403 or 407 for `CONNECT` counts as a registry outage.
- Not examined: a full disk that hides a wrong start index (needs a forged one), "invalid" outliving "rejected" (needs the eviction of one page), other losses of a provisional record, and three earlier leads that only delay or refuse a start.

## Known issues that can be fixed

A second reader found a fix possible for [V2](torn-file-splits-atomic-publishes.md), by a new pool format. A fix of [V3](successor-forgets-written-lines.md) with a new pool format was only
designed. One attempt at F7 was fenced in 5 of 5 runs.

## Tests that check less than before

The tests with `SocketlessClient` were listed here in error: their clock was constant before too, and `DelayedCommandTest` checks the timed refresh of tokens.

| Test | What it no longer checks |
|---|---|
| `ARestoreReportsDamagedSlots` | The count of damaged slots |
| `TheDowntimeOfAllNodesCountsOnce` | The wall clock, in half of its seeds |
| `NoExclusionFollowsAConfirmation` | The time from the store's change |
| `MemoryOfAnEarlierPoolReplacesNoPool` | That the pool serves: it expects the whole pool to stay down |
| `check_mutant_names.sh` | The mutants of `src/services` |

## Not verified when the changes were made

- **Everywhere:** sanitizer builds before CI, and real systemd.
- **Devices:** 1,000 nodes; the growth of etcd's ramfs over days; `is_redundant` beside a full disk without root. `has_reports_for_seed` guards against stale data, but is not in `map_store.pml`.
  The rolling upgrade, downgrade and second upgrade with 0.3.0 passed once, in a test that is not committed. The five disk cases of `test_device_health.py` fail on 0.3.0 for another reason, a disk that is too small for its etcd.
- **Failed once at a load near 130, for an unproven cause:** both cases of `test_fourth_voter_is_removed_after_a_cancelled_drain`, `test_down_saves_running_devices_after_a_logout[file]` (its `find -delete`),
  and `test_container_reads_while_a_device_is_erased[file-none]` (1% over its bound).
- **Snapshots of pools:** the sweeps of kills and `EIO` cover functions, not whole commands or lost unsynced pages. The library's new tests may fail on 0.3.0 only because its `leave` returns nothing.
  The simulator, the promise, migration and packaging tests, most of `core_test`, and the chart with version 0.4.0 were left to CI.
- **Backups:** mutants, `torture`, and exports at scale; the cost of an export's second lookups; real kills during the recovery of levels; the TCP wait before a read-only export after a kill of the pool process;
  that the new tests of lost devices, lost directories and tokens without a marker fail without their fixes.
- **Expiry:** devices with different clocks outside the simulator. The `file` link's fallback for an executor of 0.3.0 had one manual run, and an upgraded node's `unavailable` only the simulator.
  A put with an expiry took about 5 ms instead of 1 ms on three TCP devices and three loaded cores, although its request takes 0.66 ms; polling is the unconfirmed cause. The gateway's one request for the time in each batch was not counted.
- **Gateway:** racks mixed with nodes of 0.3.0; `native`; `test_gateway_bounds.py` against 0.3.0; the order of pipelined `GET`s under load, and most simulator tests, after the change of the clock;
  the delay of other tenants by an `MSET` of 64 MiB. `INCR` fell from 29,000 and 66,000 to 22,000 and 35,000 a second in two noisy runs.
  `IPV6_V6ONLY`, the retry of a certificate's reload, the charge of TLS buffers and the timeout of an incomplete request changed without tests.
- **Known issues:** the commands in the rows F5, F11, I18 and J31 were not rerun. The tests of I22, J22, J24 and J29 were not run without their triggers. That of F23 counts mapped bytes, not time;
  those of S15, S16 and J26 delay a system call with strace; those of J17, S9, F25 and F26 show the cause in the simulator, not the original load. I20 has one measurement.

## From the last fixes

- The second round of fixes had no independent test: takeovers and upgrades of the clock, the gateway's commit deadline, retired devices, imported
  revocations, name lookups and partial volumes.
- No fix was timed on a quiet machine. On a loaded one, `INCR` fell from 29 and 66 thousand a second to 22 and 35, and a put with an expiry on three TCP
  devices rose from 1 ms to 5 ms.
- An `EXEC` whose transfer takes over 5 s and over half of its shortest time to live gets `TRYAGAIN`. That is no wrong answer: it has had no effect.
- A pool in `/dev/shm` may still accept an application that sees `nodes` without the snapshot's directory.
- Single-copy pages on a head without a tail are not evicted for values, and the load of a device's snapshot checks no memory limit.
- At load averages above 100, idle racks replaced their etcd members again and again.
- At such loads, `test_one_host_migrates_a_device_whose_hosts_have_all_stopped` once saw both hosts refused. The cause is unknown.
  `test_waiting_reads_of_many_threads_block_no_other_tenant` twice missed its 30 s of preparation; alone, it takes as long as with 0.3.0.

## From the work on round trips and waits

**Leads**
- Seen: two of 120 pooled starts on separate machines took 28 and 33 s without much steal time, and batches of lookups ran at a tenth of their rate for 8 s beside one stalled device.
- Seen: under device faults and load, a large `put_batch` took 27 s, and 21 s before the changes in a lighter run. One `device add` timed out after a cut during a drain.
- Seen: a returning device's share moved one shard twice. One unfaulted node counted a read failure during a device's partition, although its digest was right.
- Seen once each at loads near 200: both cases of `test_fourth_voter_is_removed_after_a_cancelled_drain`, and `test_waiting_reads_of_many_threads_block_no_other_tenant`.
- Seen once each at over 40% steal time, after they had passed at 20%: `test_open_watches_outlast_the_time_to_live_at_a_full_quota_and_in_a_failover` aborted one more `EXEC`,
  `FaultBoxTest.ForgedHeaderFieldsReadAsCorrupt/tcp` timed out under the thread sanitizer, and `test_rack_keeps_every_promise[native-32]` checked no export with the seed 247534195.
- A put with an expiry takes 0.6 to 1.0 ms instead of 0.5 to 0.7 on three TCP devices; two of six runs took 2 to 3 ms. `INCR` showed no loss when it was measured again.
- A fenced node and a restarted device still wait for their page tables. At a start, each node's protector appears to look up every page of the image.
- The records of crashed holders of extended locks accumulate until the next pool's creation. A Helm rollback to 0.3.0 ignores the link to a node's directory.
- The holder accepts a copy that is under 100 ms old if the overwrite, the writer's end and the logout all precede its next poll.

**Tests that check less than before, or less than their row did**

| Test | Change |
|---|---|
| `test_replay_of_a_trace_resumes_after_a_fence` | It waits 30 s instead of 3 s. The earlier code fails either way |
| `test_slow_unmapping_of_a_replica_fences_no_reader` | It ends after the first delayed `mremap`, instead of after 30 s |
| The test of a killed executor's successor | Its pool is in memory, and it measures no time |
| `torture` and the simulator | They call `insert_pages`, while some callers still use `insert_page` |
| The tests of D6 and J32 | The first runs the unit's command without systemd, and the second supplies late misses directly |

**Not verified:** 1,000 nodes; a failover or drain at 48 GiB; located reads in the simulator's random workload. Most new unit tests of
batches, predictions and overloaded devices were not seen to fail without their change. The spin cutoff, the lease's early connection and the delay of map polls have no test.

## From the fixes of quotas, leases and loads

- Seen: `get_batch` of 5,000 to 20,000 expiring atomic versions takes 10 to 13 s on delayed links; 0.3.0 took 3 to 6 s, with torn results. Killing a large frame's loader
  caused four downloads for three repositories. Two of three indexed images with uncompressed gzip blocks did not start lazily, and logged no warning.
- Seen once each on a loaded machine: a fence of a TCP node with 150 threads, asynchronous puts of 17.7 s in a pool that was 96% full, and a contended pipeline of 31 s under jitter.
- A successor does not know a killed executor's written lines beyond [its table's bounds](successor-forgets-written-lines.md), or after a logout. The promises do not say so.
- A replaced page of a running container loses its rank until the next renewal. Jitter on a link might count as a stall of all nodes.
- With an operator's etcd, two simultaneous failures on disjoint shards stall the pool, and racks that share it and their first two addresses may refuse each other's creation.
- D8: a second reader accepts the argument for a pool's creation and for nodes without state. For applications without a daemon it is a trade-off.
- The installer still deletes a local tag inside the pulled repository. More than eight forged names may still hide a real image. The chart's upgrade from 0.3.0 was not run.
- On a quiet machine, three alternating runs of `commit_benchmark --seconds 1.5 --keys 1000000` compared 169e0cbf with d6c595f1. Beside single puts, lookups went from 19.3-20.0M/s to
  19.2-19.9M/s on `file`, from 17.0-18.8M/s to 14.3-19.4M/s on `native`, and from 5.4-5.7M/s to 4.9-5.9M/s on four devices. Puts alone, TCP and starts were not timed.
- The cause of one abort in `test_open_watches_outlast_the_time_to_live_at_a_full_quota_and_in_a_failover` is unknown.

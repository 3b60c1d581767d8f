# A pipe or a frozen host could read the pool that replaced a lost one

**Found by** the review of the journal.

**Symptom.** A device loses its pool, and a host without a record of that pool formats it. A pipe that references pages of
a zero-copy layer then returns the new pool's bytes. So would the containers of a host that was frozen meanwhile.

**Cause.** A blank device holds no trace of its users, a frozen host runs no code, and Linux cannot revoke a pipe's pages.
Only the rack directories of the former hosts knew of the pool.

**Fix.** Those hosts now leave the trace. A node or keeper that notices the loss, and each start that is refused with "has lost
its pool", sets the gate word of the formatting claim. The device is then not blank, and no claim succeeds. A late store
is harmless, because a formatted pool does not use that word. A formatter waits 500 ms before it reads the gate, which is five
polls of a monitor. A host's pool unit restarts each second, and so sets the word again until `down` has run there.

**Options.**

| Option | Result |
|---|---|
| Format only on an explicit command | Not built. It breaks every documented first start, and gives the same decision to an operator who sees only a blank device |
| A mark for each host, which its `down` clears | Not built. It keeps the old procedure, but `down` cannot end a pipe, and hosts have no index without a pool |
| Set the mark again while a revoked layer exists | Not built. It would stop an operator too, but an open file, which is harmless, keeps a layer as a pipe does and would block the recovery |

**Still open.** If no former host runs between the loss and a new host's start, nothing tells the device from a new one. An
operator who clears the device while a pipe or a frozen host remains also exposes the next pool.

**Tests.** `test_new_host_does_not_format_a_device_that_lost_its_pool` and `test_device_formatting.py`.
`test_pipe_never_shows_the_next_pool` clears the device as such an operator, and is expected to fail. The fixture of
`test_dax_mounts.py` clears it up to three times, because node and keeper each mark it once, at their own times.

**Cost.** After a lost pool the operator must clear the first 2 MiB. Formatting takes 0.4 s longer.

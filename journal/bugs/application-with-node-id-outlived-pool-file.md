# An application with a configured id outlived its pool file

**Found by** the history check.

**Symptom.** After `down` and `up` with a new pool file, a briefly paused application read stale values and confirmed puts into the old file.

**Cause.** `down` took every attached id below `node_count` for a daemon of another rack directory, and then fenced nobody. An application can set
`JoinOptions::node_id` too.

**Fix.** On the `file` back end, `down` recognises a daemon by the name of the process in its thread table. A native pool counts as used only while a pool process
serves it. A mark in the port word would change the format, and miss the daemons of older releases.

If the file is moved before `down`, that waits for the default lease (journal/bugs/lock-across-replaced-pool.md). For a longer lease, see journal/bugs/moved-file-with-a-long-lease.md.

**Test.** `test_down_with_pool_file.py`: `test_down_fences_an_application_with_a_configured_node_id`.

**Cost.** A `down` in another pid namespace does not recognise the daemons of another rack directory on the same file. They are fenced and must rejoin.

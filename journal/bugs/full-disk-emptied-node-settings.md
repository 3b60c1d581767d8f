# A full disk emptied a node's settings

**Found by** the review of the journal.

**Symptom.** While another process kept the disk full, each restart of a node failed, and left `settings.toml` empty.

**Cause.** The file was truncated and rewritten at every start, and the other process took the freed block.

**Fix.** `update_file` skips equal contents, and otherwise replaces the file atomically. That alone failed for a node with changed
settings, so on a full disk it overwrites the file's own blocks. The pool's address uses it too. A failure to write `metrics.address` is
only logged.

**Test.** `test_rack_directory.py`: `test_node_restarts_on_a_full_disk`.

**Cost.** None.

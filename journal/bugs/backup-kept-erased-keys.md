# A backup kept the keys that were published atomically and erased during the export

**Found by** the model-run test of the operator's tools.

**Symptom.** A queue inserts keys with `put_atomic` at 18 MB/s and erases them soon after, while an export writes to a pipe of 12 MiB/s. The pool of
128 MiB holds 65 MiB throughout. The backup had 164 to 171 MiB, and its `import` into a pool of the same size recreated thousands of erased keys and
exited with 5.

**Cause.** The amender follows only atomic publishes. It wrote each key's value once and forgot the key, so it never saw a later plain erase.

**Fix.** After the scan, another thread reads the temporary file of the amendments and looks each key up again. A record whose key is gone is marked in a second
file, and is written to the export as an erase. Amendments that arrive during such a pass get the next one, for as long as their size halves.

The passes run before `ScanAmender::finish`, while the amender still polls. Every atomic publish after a lookup therefore adds a later record, and the
export holds all or none of it. A lookup after `finish` could see the erase that follows a publish which the export lacks. The record is replaced, not
overridden by a later one, so `import` never needs space for the value. `import` and the format are unchanged.

The same load now gives backups of 68 to 69 MiB in three runs, which import twice with exit code 0. With `put_batch` instead, the backup has 65 MiB as before.
In 60 exports of a ledger whose transfers and renames continued through the passes, on three transports, every total was right.

**Test.** `test_export_erased_keys.py`. Without the fix, the export of `test_a_backup_beside_a_queue_restores_only_the_remaining_keys` has 52 MB,
for 4 MB of values.

**Cost.** One more read of the temporary file, one lookup and one byte of temporary space for each amended value. Atomic publishes are followed for that
much longer. After 50,000 transfers with renames beside a blocked export, the rest of the export took 0.21 to 0.24 s for 34 MiB, and 0.42 to 0.58 s for
174 MiB without the fix (three alternating runs each). An export without amendments does no more work.

**Still open.** A key comes back if it was erased after the export last read it: after the scan's only read, unless an atomic publish also changed it, or
after the lookup of its pass. So does one whose lookup times out. By the code, a backup can therefore still exceed the pool if atomic publishes replace most
keys of a pool that is more than half full with new ones during the export. Looking up the scanned keys again would need a temporary file of all key names
in every export, and was not tried. `test_a_backup_restores_no_key_that_was_scanned_and_then_erased` is marked xfail.

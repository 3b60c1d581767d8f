# A backup of a tenant at its quota did not import

**Found by** the test of the operator's tools, a model-run test.

## How it showed

One tenant wrote until it was refused. Its export then lacked 7 to 470 values after `import` into a new pool of the same settings, in 10 of 12 runs.
Repeating the import did not help.

## Cause

Both quotas are estimates, so the same values can be within them in one pool and beyond them in the next. An import's batches also leave longer
tails in segments than single puts do. A repetition was refused while it overwrote the values that were already there.

## Fix

- `import` is exempt from both quotas. It is an operator's command, and its process can write every tenant's data anyway. A tolerance would have needed a bound on
  the error of two estimates.
- It may take half of the segments that values otherwise leave alone, for a pool that several tenants had filled.
- After a batch is refused, its values are written one at a time, which fills tails and waits for cleaning. A value that is already equal is skipped.

## Tests

`test_import_limits.py`. Without the fix, the cases of the key quota and of the default quota failed in the one run that was made; the other two depend on chance.

## An overfull index

Several tenants together can fill the index to about 1.5 times `index_capacity`, where single pairs of buckets overflow. Which keys fit then depends on the
pool's hash seed and on the order: 7 of 394,161 were refused. Moving a saved key would make it read as absent for a moment, and the new pool has its seed before the import begins.
So a file with more keys than `index_capacity` is read once more, to choose each key's bucket by cuckoo hashing in private memory. That takes 16 bytes per entry of
`index_capacity`. The case `overfull-index` shows it.

## Cost

An import can take a tenant beyond its quota, which then refuses its puts until it erases values. After an import into a full pool, cleaners have half of their reserve.

## Packing

The test of these fixes, a model-run test, filled 64 MiB with values of five sizes up to 1 MiB. Three imports still lacked one of 150, because small values had taken the room of large
ones. Small values are now imported last. The case `large-and-small` failed in 4 of 8 runs before that, and in none of 8 after.
The order of the large ones is [planned](../decisions/import-packing.md).

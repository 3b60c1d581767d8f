# The backup of a small full pool does not import whole

**Found by** a model-run test of the core's fixes.

**Symptom.** A pool of 32 or 36 MiB is filled with values of 5 to 10 kB. Its backup lacks 1 to 4 of about 4,200 values in a pool of the same
settings, and `import` exits with 5, also when repeated. Pools of 48, 64 and 256 MiB passed, once each.

**Cause** (not confirmed). The import does not plan values below 1/128 of a segment, so the unused tails of its segments differ from the
source's. A pool of fewer than 20 segments has no reserve for the difference.

**Failed attempt.** Small values were planned too, with a subset sum that filled each segment exactly. Two of the test's four cases still failed,
and a pool of 4,045 values imported whole in one of two runs. Each periodic sealing pads the open segment to a multiple of 4 KiB
(`Heap::fix_prefixes`), so the space that the same writes need depends on their timing, and one padding shifts all later segments of a plan.
The change was reverted. Not sealing during an import would leave its saved values writable, and its last free segment is the cleaners' reserve.

**Fix.** Every pool now has a [reserve of two segments](../decisions/abortable-cleaning.md), of which an import may take one.

**Test.** `test_import_limits.py::test_a_backup_of_a_small_full_pool_imports_whole`.

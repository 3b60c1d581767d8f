# The backup of a small full pool does not import whole

**Found by** a model-run test of the core's fixes.

**Symptom.** A pool of 32 or 36 MiB is filled with values of 5 to 10 kB. Its backup lacks 1 to 4 of about 4,200 values in a pool of the same
settings, and `import` exits with 5, also when repeated. Pools of 48, 64 and 256 MiB passed, once each.

**Cause** (not confirmed). The import does not plan values below 1/128 of a segment, so the unused tails of its segments differ from the
source's. A pool of fewer than 20 segments has no reserve for the difference.

**Still open.** No fix was tried. Import into a larger pool.

**Test.** `test_import_limits.py::test_a_backup_of_a_small_full_pool_imports_whole`, marked xfail.

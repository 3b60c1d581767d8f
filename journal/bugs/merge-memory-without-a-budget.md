# A 6 KB image took 3.4 GiB of a node's memory

**Found by** the test of images.

**Symptom.** One layer implied 1,000,000 directories, and a padding layer was listed 1,000 times. The pull succeeded,
with a peak of 3.4 GiB.

**Cause.** Each repetition raised the image's limits. Every 128th layer copied the whole tree, up to seven at once,
and no budget counted merges.

**Fix.** The compressed size counts a blob once. The copies count towards the table limit, and are written one at a
time. A merge charges an estimate of its memory to its tenant; if that is refused, it frees its tree, waits and starts
again. Failing with exit code 5, as a load does, would have refused an image of 4,000,000 entries, which needs more
than the budget. Such a merge is charged the whole budget instead. A large merge ends with `malloc_trim`, because
1,053 MiB stayed resident after one until the periodic trim.

The budgets of loads and refetches had the same fault: one tenant could hold all of them. Each is now a tenant's,
and all tenants together have 256 MiB more.

**Tests.** `test_repeated_layer_does_not_raise_the_metadata_limit`, and `LoadBudgetTest` and `LoadLimiterTest` in
`tests/image/load_budget_test.cc`.

**Cost.** The image above is refused at 156 MiB. Eight simultaneous pulls of 1,000,000 directories each peaked at
943 MiB, and one of 4,000,000 at 1,866 MiB. A tiny image that repeats a layer of many files can be refused now.

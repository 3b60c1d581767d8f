# Four pulls of a 19 KB image blocked every tenant's first pulls

**Found by** the test of images.

**Symptom.** A layer had 39 links with 4,000 slashes each, and 400,000 entries below them. One merge took 569 s,
four blocked the node's other pulls, and killing their clients changed nothing.

**Cause.** Each followed link was split again, which the lookup limit did not count. All tenants shared four merge
permits, and neither the wait for one nor the merge looked at its stop token.

**Fix.** A long target is stripped of empty and `.` components once, so that image now merges in seconds. Merges use
a second `LoadLimiter`, which keeps a permit for each further tenant, and check their stop token every 4,096 lookups.
Charging for the slashes, or scaling the lookup limit to the image, would have refused images within the documented limits.

**Tests.** `test_image_with_long_links_blocks_no_other_tenant` and
`test_long_merges_block_no_other_tenant_and_end_with_their_clients`.

**Cost.** One tenant can run nine merges at once instead of four. An image can still use a core until it reaches
400,000,000 lookups, while its client waits.

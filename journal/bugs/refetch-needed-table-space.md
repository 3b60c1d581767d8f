# A refetch failed if the node could not store the layer's table

**Found by** the model-run test of registries and mounts.

**Symptom.** A running container got `EIO` beside a healthy registry once its node lost the pool, if its tenant's share of
the table budget, or the disk, had no space for the layer table. The node downloaded the layer repeatedly.

**Cause.** A start stores only tree tables. A refetch needs the layer table, and could get it only as a file.

**Fix.** A refetch builds the table in memory, or reads it from the pool, and keeps it there if the disk refuses it. That
copy counts towards the tenant's refetch memory, and is freed after 60 s without a refetch.

**Test.** `RefetcherTest.LayerTableThatTheDiskRefusesFailsNoRead`.

**Cost.** A refetch that rebuilds a table holds one more copy of it meanwhile. Without pool and disk space, a refetch after
60 idle seconds downloads the whole layer again.

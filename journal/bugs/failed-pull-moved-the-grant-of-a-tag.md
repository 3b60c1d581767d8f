# A failed pull ended the grace of a tag's pooled version

**Found by** the test of the clients and connectors.

**How it showed.** The registry failed between the manifest and the layer of a new version. The tag then did not start during the outage, although
its last successful pull was pooled.

**Cause.** The grants were written before the layers were loaded.

**Fix.** They are written when the pull has succeeded, with the generation and the time from before its request.

**Cost.** None.

**Test.** `test_failed_pull_leaves_the_tag_at_its_last_digest`.

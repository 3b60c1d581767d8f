# A slow pull replaced the outage grant of a later pull

**Found by** the test of the fixes for images. No release has it.

**How it showed.** A tag was rolled back while its second version downloaded. In the next outage, it ran that second version.

**Cause.** The grants were now written at the end of a pull. The later pull had confirmed the stored digest within the refresh interval, and so had
not raised its time. Another supplier or generation also counted as outdated, whatever its time.

**Fix.** With `outage_uses_last_tag`, each pull of a tag writes the time of its grant. A later grant is never replaced.

**Cost.** With that setting, an erase and an insertion of a page for each pull by tag.

**Test.** `test_slow_pull_replaces_no_grant_of_a_later_pull`.

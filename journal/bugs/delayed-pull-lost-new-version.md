# A pull that began first and resolved its tag last lost its newer version

**Found by** the test of the containers' fixes.

**Symptom.** A pull whose first request was delayed printed the tag's new digest and exited with 0, but `rackpool
images` listed only the old version, which a second pull had got meanwhile.

**Cause.** Since the fix for late pulls, records were ordered by the start of their pulls. That is right for
credentials, but not for versions.

**Fix.** Versions are ordered by the end of the resolution, and credentials by the start of the pull, which is kept
in memory only. If two resolutions overlap while the tag moves, the node cannot know which is newer; the next pull
settles it.

**Test.** `tests/system/test_overlapping_pulls.py`.

**Cost.** None.

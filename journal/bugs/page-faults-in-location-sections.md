# Page faults in the sections of page locations

**Found by** the model-run test of the speed changes, before any release had it.

**Symptom.** Six lazy starts at once on three TCP devices and five saturated cores fenced a healthy node in 5 of 5 runs, against 1 of 5
before those changes. No byte was wrong. The overdue sections were those of `locate_pages`, `read_located_pages` and bulk lookups.

**Cause.** Sampled threads waited up to 1.1 s for the mmap lock inside those sections, in page faults and in malloc. The first two
functions loaded into untouched scratch, and built their requests in an untouched part of the thread's arena.

**Fix.** Both make their scratch and enough of the arena resident before the section opens.

**Cost.** One more pass over the bytes of each miss, and 0.6 MiB for each of the two threads that find locations, for each index level.

**Test.** `ThreadArena.PrefaultedBytesBeyondTheInitialSizeAreResident` covers the arena. No test counts the faults inside those sections.
Three runs of the first case had no fence after the fix, but neither had two runs without it at a lower load, so the cause is not confirmed.

# Making CI fit in 20 minutes

## Problem

A run took 36 to 59 minutes on 32 cores. No stage's time had been recorded, so that came first. These figures are processor-seconds
on a machine with a load of 30 to 70, one run each.

| Work | Processor-seconds | Longest job |
|---|---|---|
| Release build | about 4,300 | 19 s |
| Address, thread and fuzz builds | 3,080, 1,640, 940 | |
| Unit stage | 1,450 | 88 s, the regression seeds |
| System stage | 6,340 | 508 s, `test_dax_mounts.py`; then 341 s, `test_guest_rack.py` |
| Address stage | 3,080 | 223 s, the regression seeds |
| Thread stage | 2,060 | 55 s |

All tests together are 7 minutes of 32 cores. The rest was idle cores: nine phases in series, 6 to 11 jobs at a time, and one worker for each file.

## Builds

| Option | Result |
|---|---|
| **ccache with relative paths** | A second checkout had 12 of 12 direct hits |
| **Four builds side by side** | None leaves cores idle at its end. Not timed alone |
| **Sanitizer trees build only the tests' targets** | clang-tidy already gives Clang's warnings for the other sources |
| **mold for test programs** | Little: a link took 0.3 to 0.7 s before. The released programs keep GNU ld |
| Precompiled standard headers | Built and removed; see below |
| One tree for the address stage and the fuzzers | Not built: coverage hooks would slow 3,080 s of tests to save 940 |

Precompiled headers worked with ccache across checkouts and with clang-tidy. In four sample files they saved 11 to 30% with GCC, and at most 17% with
Clang, where two thirds of the time is the back end. But GCC 12 then reported false `-Wstringop-overflow` and `-Warray-bounds` errors inside
`std::string` in 11 of the first 360 objects. Turning those warnings off would weaken the build's check, to gain about half a minute of a cold run.

clang-tidy runs once for each source, on the product's command. Its key is its version and configuration, the command, and the contents of every
file in Ninja's dependency log. Only passes are cached.

## Tests

| Option | Verdict |
|---|---|
| More CTest jobs and xdist workers | Neither knows the other's load, and xdist knows no cores or durations |
| One generated CTest project | It has no memory limit, no idle priority and no processor time for each test |
| **A scheduler of its own, with one process for each test** | Chosen. pytest starts in 0.3 s |

A test's cost is measured, not declared: `tini` adopts its daemons, so their processor time counts. The first plan reserved 1.5 times each test's mean
load, which adds up to 636 s on 32 cores. But all four stages had run at twice the machine's capacity with one intermittent failure, and that was
[a bug](../bugs/pause-before-a-tcp-request.md). So only tests with a deadline reserve more than their mean. This replaces the separate phase of
[deadline-tests.md](deadline-tests.md). Simulator runs and models fill the remaining cores at idle priority.

`test_dax_mounts.py` boots its guests three times, to take a third of the time. `test_guest_rack.py` is then the critical path.

Each fuzzer runs as many inputs as took 30 processor-seconds. In 30 s of real time on the loaded machine they had run 507,044 (frame), 4,612 (layer),
428 (pool) and 592,443 (table).

## The first whole run

With an almost cold cache, and other work on the machine (load 60 to 170), `.ci/run` took 1,903 s: 452 s of builds, 1,128 s for 5,385 tests and
320 s of linters, of which clang-tidy took 309. The tests used 16,300 processor-seconds. That run does not show the time on an idle machine.

## containerd

Debian's stable suite keeps 1.7.24. Version 2 is only in suites that delete old versions, so an exact pin would one day stop every new machine.
The script takes 2.1.9 while any suite has it, and afterwards warns and takes the oldest remaining 2.x.

**Two whole runs on a nearly idle machine of 32 cores.** Neither had a cold cache.

| Commit | Builds | Tests | Lint | All | Failures |
|---|---|---|---|---|---|
| 3408d57 | 201 s | 690 s | 184 s | 1,075 s | A real fence at a quota; a sanitizer's check without descriptors; torture at 1,000 nodes under 12% of steal time |
| 4d8d6d7 | 55 s | 647 s | 87 s | 789 s | Two races in tests: one stopped a member beside its supervisor, and one compared the options of other tests' mounts |

## Steal time

Two runs of CI failed while the host withheld 8 to 41% of the processor time; the second failed at least 16 tests. Tests of half a second took 5 s there.

| Option | Verdict |
|---|---|
| Repeat a test that failed under steal time, or excuse it | It would have hidden [a real bug](../bugs/backlog-without-heartbeats.md) |
| Fewer cores for every run | It doubles the time of a run on a quiet host |
| **Start fewer jobs while over 8% of the demanded time is stolen** | Chosen, down to 3/8 of the cores. By the table of costs, three stages take 709 s on 32 cores, 1,393 s on 16 and 1,923 s on 12 |

The host cannot see that a job has idle priority, so those jobs used up the machine's share beside the tests with deadlines. The tests that had failed
were also made independent of speed. The fixture of `CleaningReserveTest` expected full segments, but the sealer closes a segment whose writer is
delayed; it now stops the sealer. `test_each_fault_kind_is_fenced_and_counted` expected three nodes to rejoin within 0.75 s, which nothing promises. It now
checks that the offered load omits the faults, resumes, and covers the lookups that were made.

To find more of these, the tests in real time ran once on eight cores, beside a real-time thread on each that took 35 to 45% in bursts of up to 400 ms. Guests,
packages and `torture` were left out. Of 6,746 jobs, nine failed: five of the slow loader, `SingleDownloadTest`, one in which containerd dropped a short container's output, and
two more that expected full segments.

A whole run on 18 cores then failed two of 7,922 tests, without steal time.

| Test | Cause | Change |
|---|---|---|
| `test_most_and_longest_keys_are_watched_read_and_erased` | The threads that renew watches raised the gateway's peak from 301 MiB to 314 or 331, against the test's cap of 321 | A byte queue grows by `realloc`, which needs no second block: 231 MiB. The cap is unchanged |
| `test_mount_and_snapshot_of_a_release_open_with_their_owners` | By the code, a concurrent test's mount of the same stored tree number counted as a volume of this tree. 48 runs beside each other did not repeat it | The tests of those archives hold a file lock |

# Stored seeds did not keep their schedules, or detect their defects

**Found by** the review of the journal, a model-run test.

## How it showed

Seed 130273833 passed, and failed a few commits later although only source lines had moved. Some seeds passed with GCC and failed with Clang. Nothing checked that a
stored seed still detected the defect that it was stored for, and [section-limits.md](section-limits.md) records two that did not.

## Cause

- A schedule point was identified by `__LINE__`.
- The workload drew two arguments of `put_batch` in one expression. After that fix, 15 of 300 seeds still differed between the compilers. A trace of every step led to a
  lock's waiter in the core, which added two random delays in one expression.
- Any added or removed step of the core changes every later draw. That cannot be fixed: a seed is a schedule of these steps.

## Fix

Schedule points have names, and both expressions are split. 1,000 seeds now give equal counts of every case with either compiler.

Storing a new seed for each defect would have lasted until the next change of the core. Instead each defect that had no directed test got a mutant that restores it, 17 in all.
Six are found by a search of random seeds, in between 1 of 5 and 1 of 1,000. For the others, searches of 3,000 seeds found nothing or were not tried, so a test sets each situation
up and requires that it passes, and fails with the mutant. The old seeds stay, as ordinary cases.

## Tests

`Replay.ASchedulePointIsIdentifiedByItsNameAndNotByItsLine`, the comparison of the two builds in the `address` stage, `Regression.*` and `simulator.mutant.*`.

## Not done

The native simulator's two stored seeds have no mutant. Five of its seeds that once leaked or waited were never traced, and their schedules no longer exist.

## Cost

None in the product. The comparison takes about 20 s of processor time.

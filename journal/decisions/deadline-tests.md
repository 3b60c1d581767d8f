# Tests of deadlines ran on an overloaded machine

**Found by** the review of the journal and of earlier CI runs, a model-run test.

## How it showed

It was found by reading. `test_slow_loader.py`, `test_degraded_node.py` and `test_health.py` assert deadlines of 2 to 5 s in real time, and the emulated
guests hold leases in real time. They ran in one pool of six workers with tests that compile the project, start 32 nodes or pull hundreds of images. The deadlines
are promised only without overload, so whether a run passed depended on which files happened to overlap.

## Options

| Option | Verdict |
|---|---|
| Raise the bounds, or repeat a failed test | No longer tests the promise |
| `nice` for the other tests | Nodes start sessions of their own, and the kernel schedules sessions equally |
| Disjoint cores for each worker | Gives the tests with 32 nodes five cores, which changes their workload |
| **A phase of their own** | Chosen. No bound, workload or seed changes |

## Fix

Those files and the guests' have the marker `deadline`, and `scripts/test.sh` runs them after the others. They mostly sleep, and the guests have fewer virtual cores than
a CI machine has cores. No test can show this fix; `pytest --collect-only -m deadline` lists its tests.

`test_torture.py` already runs alone. A healthy node that it reports as fenced is a defect of the product, and the README lists that.
On an idle machine, its case of 1,000 nodes passed 3 of 3 runs. Beside a compilation it reported 3 false fences, in the one run of that kind.

## Cost

The system stage takes longer by about the duration of its slowest guest test.

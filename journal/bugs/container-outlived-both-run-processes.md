# A container outlived both processes of `run`

**Found by** a model-run review, which listed it as a known issue.

**Symptom.** It kept running without its tree's lock, and its reads gave `EIO` after the idle timeout.

**Cause.** Only the next `run` or `down` removed an unlocked bundle.

**Fix.** The node also does so, every second. A pid namespace around runc would need no polling, but changes the pids in
runc's state, which `down` uses.

**Tests.** `test_container_ends_after_both_run_processes_are_killed`.

**Cost.** One thread in a node that uses images, and one `flock` for each container and second.

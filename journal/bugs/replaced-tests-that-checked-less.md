# Replaced tests checked less than their predecessors

**Found by** a model-run review of the changed tests.

**Symptom and cause.** Fixes had changed these tests so that a regression would have passed.

| Test | Would have passed | Now |
|---|---|---|
| `test_service_restart.py` | Any failure of the unit's first `down` | Only the test of a disk's write error allows it |
| `test_file_opens_after_a_reboot_if_its_fenced_application_has_left[killed]` | Either result, because the kill raced with the marking | The application is stopped before `down`, and the failure is strict |
| `test_error_for_a_damaged_record_names_a_remedy_that_keeps_the_pool` | An error without a remedy; the test was replaced by one of `--purge` | It follows the remedy in the log, and both tests first observe the damage |
| `test_merged_config_runs_a_runtime_with_its_own_snapshotter` | Any failed subprocess | Only the refusal of that snapshotter is expected |
| `test_merged_config_with_an_accepted_import_uses_the_pool` | An accepted import that undoes the merge; no test ran containerd with one | Each version pulls from the pool |
| `RejectsNearlyAllWrongHistoriesOfEveryKindOfCall` | 90%, where the documents say 95% | 95% |
| `StrayPointerTest` on `file` | A store that reaches an open segment | Every store must fault |
| `test_pool_that_was_deleted_at_logout_is_not_replaced[pool-file]` | A silent replacement after a logout that follows `down --keep-pool` | It has that order again |
| `PermanentErrorOfAMirrorOrUrlIsNotRetriedAndHidesNoDenial` | An error that omits the status of the layer's URL | The message must have both statuses |
| `test_removed_image_that_another_image_extends_leaves_no_record` | A pull secret that stays for 30 s with an `idle_timeout` of 1 s | 4 s again; it took at most 2.3 s in 15 runs on busy cores |

**Cost.** About 6 s of test time.

`test_runs_image_of_127_layers_with_repeats[False]` failed once at a load of 70, and its message was lost. 45 reruns passed. containerd
can report a container's exit before it has written the last line of its log, so `run_container` now waits until the log is closed.
That this was the cause is a guess: 400 runs that aimed at it did not show it.

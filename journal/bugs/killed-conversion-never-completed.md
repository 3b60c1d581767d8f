# A conversion that was killed between two unlinks could not be repeated

- **Found by** the model-run test of the operator's tools.
- **Symptom.** After a kill between the removals of `RACK/pool` and `RACK/nodes/pool`, every `up` exited with 3.
- **Cause.** The remaining link made the missing pool look like an unmounted `pool.file`, whose retirement could not be checked.
- **Fix.** Only a committed conversion removes `RACK/pool`, so its absence proves the commit.
- **Cost.** None.
- **Test.** `test_conversion_is_killed_between_the_removals_of_its_links`.

# A removed image kept its record and its tables

**Found by** a CI run.

**Symptom.** If containerd removed an image of `snapshotter.tenant` within 10 s of a pod's pull, and no container
had been created, the node kept the image's record, credentials and tables until containerd's next garbage
collection. It looked like a race under load, but failed in 4 of 4 runs.

**Cause.** The [override](refetch-with-other-tenants-credentials.md) of a pod's pull counted as a use of the image
when `Cleanup` ran, and nothing released the image when the override expired.

**Fix.** An override ends with its pool snapshot.

**Test.** `test_pull_for_a_pod_replays_the_trace_before_the_container_exists` in
`tests/system/test_start_preparation.py`, unchanged.

**Cost.** None.

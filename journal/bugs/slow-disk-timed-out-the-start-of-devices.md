# With a slow disk, `up` of several devices timed out after every reboot

- **Found by** the model-run test of the operator's tools.
- **Symptom.** At 12 MB/s, each `up` killed the devices while they loaded their snapshots, and the next began again.
- **Cause.** The timeout assumed 100 MB/s and one copy of the pool.
- **Fix.** The timeout counts from the last growth of the devices' memory.
- **Cost.** None.
- **Test.** `test_up_waits_while_a_device_keeps_loading`.

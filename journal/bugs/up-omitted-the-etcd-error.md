# The error of `up` about etcd quoted an unrelated log line

**Found by** the model-run test of plain use. With an HTTPS URL for an etcd that speaks HTTP, `up` said "no device reaches etcd, so the pool is not ready
after 20 s: device 1: responds", and deleted the logs that had the cause.

**Cause.** The error quoted the last line of the first device's log, but a device logs the failure of its etcd requests only once, at its start.

**Fix.** The error quotes the log's last etcd error, which names the URL and the failure. It costs nothing.

**Test:** `test_up_names_an_unreachable_etcd`.

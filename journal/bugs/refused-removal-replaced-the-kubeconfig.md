# A refused removal replaced the taint service's kubeconfig

**Found by** a model-run review of the chart.

**How it showed.** After the removal job had refused an undrained node, `/opt/rackpool/kubeconfig` named the job's token, which ends with the job's pod. The taint service could then set no taint.
Only the file's contents were reproduced, with a substitute for `kubectl`.

**Cause.** `uninstall_host` wrote that file before its check.

**Fix.** It uses a file of its own.

**Test:** `test_refused_removal_keeps_the_kubeconfig_of_the_taint_service`.

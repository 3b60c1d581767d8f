# The taint service's user could change more than its taint

**Found by** the test of the connectors. The user `rackpool:NODE` could set finalizers, `podCIDR` and
`providerID`, and give its taint the effect `NoExecute`, which evicts every pod.

**Cause.** The admission policy compared a list of five fields, and selected taints by key only.

**Fix.** It compares every field of `metadata` and `spec` but `managedFields` and `taints`, so it also
covers fields that Kubernetes adds later, which a longer list would not. A new taint must have the effect
`NoSchedule`.

**Test.** `test_failed_node_receives_no_pods_until_it_recovers`, in the kubelet stage.

**Cost.** Operators apply `node-taint-rbac.yml` again.

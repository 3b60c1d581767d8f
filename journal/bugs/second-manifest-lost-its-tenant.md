# A pod used another tenant's credentials if containerd selected another manifest

**Found by** the test of the tools' fixes, a model-run test.

**Symptom.** containerd 1.7 selected another manifest of an index than the proxy, and a second tenant pulled the same layers before
the pod started. Its container got `EIO` once that tenant lost its access.

**Cause.** The proxy's second pull attached no tree, so the other tenant's pull deleted its record.

**Fix.** The proxy calls `prepare_start` after the second pull too.

**Cost.** One more mount for such a pull.

**Test.** `test_container_keeps_its_tenant_if_containerd_selects_another_manifest`.

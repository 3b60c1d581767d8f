# `containerd-config --merge` printed settings that could not work

**Found by** the model-run test of the connectors.

**Symptom.** An imported file with a CRI setting left containerd 1.x on overlayfs. A runtime with its own snapshotter started
no pod. The command succeeded in both cases.

**Cause.** In 1.x an import replaces a plugin's whole table, and in 2.x the keys that it sets. containerd unpacks for a
runtime's snapshotter from its content store, which has no blobs of the pool's layers.

**Fix.** The command follows the imports as containerd does, and refuses both, naming the file and the remedy.

**What remains.** Such a runtime still cannot share a containerd with RackPool
(`test_merged_config_runs_a_runtime_with_its_own_snapshotter`). containerd would have to download every layer, and the
sandbox image does not pass the proxy. That was not built.

**Tests.** `test_merge_refuses_an_import_that_would_undo_it` and `test_merge_refuses_a_runtime_with_its_own_snapshotter`.

**Cost.** A file with such a runtime is refused even if no pod uses it.

# After `down`, another automatic id moved containerd's socket

**Found by** a model-run review of the fix of [changed node ids](changed-node-id-breaks-containerd.md). It was I21.

**How it showed.** A host without snapshots ran `down`, another host took its id, and its next start served `nodes/1/snapshotter.sock`. containerd still dialled `nodes/0`.

**Cause.** `down` removes the whole rack directory, so nothing can record the earlier directory.

**Fix.** Each start without `node.id` points the link `nodes/.auto` at its directory, and `containerd-config` and `status` name the socket and the snapshots through that link.
Giving every such host the directory `nodes/0` lost: it would move the documented paths `nodes/N`, and break a rollback to 0.3.0 on every host.

**Cost.** The path is up to 4 bytes longer. Settings from 0.3.0 keep working, but gain the fix only once they are generated again; the chart does that, and restarts containerd and the kubelet once.
A host that gets a `node.id` after `down` needs new settings, even for its earlier id.

**Tests:** `test_host_keeps_its_socket_after_down` and `test_containerd_starts_pods_with_its_old_settings_after_down`. `test_node_is_installed_upgraded_and_returned_to_overlayfs` passes with a real kubelet; an upgrade of the chart from 0.3.0 was not run.

The review of the fixes, a model-run test, found that an upgrade by `fault restart` created no link. A restart now creates it
(`test_restart_creates_the_link_to_the_automatic_node`).

# The chart installs a service of the host

**Problem.** Installing took manual steps on each drained node.

| Option | Verdict |
|---|---|
| The node process runs in the DaemonSet's pod | Its own image would come from itself, and replacing the pod would kill the mount keeper and so every container's files |
| The pod installs the Debian package | It works on one distribution, and needs that host's package mirror |
| The pod copies programs with their own libraries and dynamic linker, and writes units | Chosen. The compressed image has 41 MB |

- **Rollback is in the installer.** A node that does not start cannot serve the image of the pod that would repair it, so
  `helm rollback` could not help. A release is a directory, and switching is one symbolic link. The first version switched inside the pod. A
  test then replaced that pod before its rollback, and the node stayed down for good. An enabled unit now does it.
- **No drain.** Running containers keep their overlayfs snapshots. The earlier images have no authorisation, so a private one with
  `IfNotPresent` would be refused. Removing their records makes the kubelet pull again, with the pod's secret.
- **The taint service stays on the host,** and reads its pod's projected token from the kubelet's directory. That token names the node, so
  the existing admission policy limits it. A long-lived token would name none, and a container could not start on the failed node.
- **The kubelet gets `--config-dir`** by a drop-in that repeats its `ExecStart`. `kubeadm upgrade` rewrites the main file, and would
  silently remove the proxy.
- **Removal runs in a transient unit,** because it deletes the job's own pod. The kubelet starts the job's container again on overlayfs,
  which also shows that the node works.
- **Credentials are not generated by Helm.** Its certificates are valid for both servers and clients, so a node could pose as the pool.

A first version put containerd's directory first in `PATH`, to find the running version. That also replaced the host's choice of
`systemctl`. The installer now asks the running program itself.

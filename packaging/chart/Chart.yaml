apiVersion: v2
name: rackpool
description: Installs a RackPool node on each Kubernetes node, as containerd's snapshotter
version: 0.4.0
kubeVersion: ">=1.30.0-0"

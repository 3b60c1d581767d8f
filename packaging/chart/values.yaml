# Required: the image of scripts/build_image.py, in a registry.
image: ""
imagePullSecrets: []

pool:
  # Required: HOST:PORT of the pool process, or of each device, separated by commas.
  address: ""
  # The Secret with the files ca.pem and node.pem of `rackpool credentials`.
  credentialsSecret: rackpool-credentials

# Further tables of rackpool.toml, such as [registry] and [snapshotter].
settings: ""
# The node process's environment, such as HTTPS_PROXY.
environment: {}
# New programs or settings are rolled back if the node does not join the pool in this time.
startTimeoutSeconds: 60

gateway:
  # Serves Redis clients on every address of each host, and as the Service rackpool-gateway.
  enabled: false
  port: 6379
  # Further keys of [gateway], such as certificate_file, whose paths are the host's.
  settings: ""

metrics:
  # It is open on every address of each host.
  port: 9470
  maxTenants: 0
  # For the ServiceMonitor and the PrometheusRule, which exist if the Prometheus Operator does.
  labels: {}
  dashboardLabels: {grafana_dashboard: "1"}

# The URL at which hosts reach the API server. Default: the Service kubernetes.
apiServer: ""
# Set it together with the API server's AlwaysPullImages plugin.
requirePullForDebugContainers: false
# The admission policies and the alerts cover the whole cluster. Each further rack has a release in
# its own namespace, with false.
isFirstRack: true

# The rack's nodes.
nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: amd64}
maxUnavailable: 1
# A job returns each of these nodes to overlayfs. Drain them first. A node that is taken off the
# list gets RackPool again.
removedNodes: []

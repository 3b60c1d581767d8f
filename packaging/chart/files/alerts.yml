# Example Prometheus alerts. monitoring.md says what to do about each one.
# Every node reports the rackpool_pool_* metrics, so scrape each rack as a job of its own.
groups:
  - name: rackpool
    rules:
      - alert: RackPoolNodeDown
        expr: up{job=~"rackpool.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} is not running"
      - alert: RackPoolNodeDegraded
        expr: rackpool_node_degraded == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            Node {{ $labels.instance }} cannot join the pool. Its value calls fail, and its
            containers read from their registries
      - alert: RackPoolRepeatedFences
        expr: increase(rackpool_node_fences_total[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} was fenced more than twice in 15 minutes"
      - alert: RackPoolChecksumMismatch
        expr: increase(rackpool_node_checksum_mismatches_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} read damaged or stale bytes from the pool"
      - alert: RackPoolReclamationBacklog
        expr: max by (job) (rackpool_pool_pending_reclaim_bytes / rackpool_pool_capacity_bytes) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 10% of the pool awaits reclamation"
      - alert: RackPoolValuesNearCapacity
        expr: max by (job) (rackpool_pool_value_bytes / rackpool_pool_capacity_bytes) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            Values, which are never evicted, fill more than 80% of the pool; grow it with
            rackpool resize --pool-size
      - alert: RackPoolIndexNearCapacity
        expr: >-
          max by (job) (sum without (kind) (rackpool_pool_index_entries)
          / rackpool_pool_index_capacity) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            Values and pages fill more than 80% of the index; grow it with
            rackpool resize --index-capacity
      - alert: RackPoolTenantNearQuota
        expr: max by (job) (rackpool_pool_max_quota_usage_ratio) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A tenant uses more than 90% of its quota of bytes or keys"
      - alert: RackPoolWritesRefused
        expr: increase(rackpool_node_refusals_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} found the pool, the index or a quota full"
      - alert: RackPoolImagesRefetched
        expr: sum by (job) (rate(rackpool_image_refetches_total[10m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The images in use do not fit in the pool; grow it with rackpool resize --pool-size"
      - alert: RackPoolPullsFailing
        expr: >-
          sum by (job) (rate(rackpool_image_pull_failures_total[10m]))
          > 0.2 * sum by (job) (rate(rackpool_image_pulls_total[10m])
          + rate(rackpool_image_pull_failures_total[10m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 20% of image pulls fail"
      - alert: RackPoolContainerReadsFailing
        expr: increase(rackpool_mount_read_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Containers on {{ $labels.instance }} got EIO from their image"
      - alert: RackPoolHostSilent
        expr: max by (job, host, blocks) (rackpool_pool_silent_hosts) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            The {{ $labels.blocks }} waits until the silent host {{ $labels.host }} is off. Any
            node's /healthz says why. Power it off and run rackpool fence --host {{ $labels.host }}
      - alert: RackPoolNodeQuarantined
        expr: max by (job) (rackpool_pool_quarantined_nodes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A failed host may still write to the pool; cut it off and run rackpool fence"
      - alert: RackPoolDeviceFailed
        expr: min by (job) (rackpool_pool_devices{state="failed"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A device of the pool has failed; rackpool status names it"
      - alert: RackPoolNotRedundant
        expr: max by (job) (rackpool_pool_redundant) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A shard has one copy, or etcd or a disk is unhealthy, so another failure can lose values or stop the pool"
      - alert: RackPoolEtcdUnreachable
        expr: max by (job) (rackpool_pool_etcd_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No device reaches etcd, so the failure of a device would stop the pool"

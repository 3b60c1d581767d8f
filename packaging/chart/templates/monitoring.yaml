apiVersion: v1
kind: Service
metadata:
  name: rackpool-metrics
  labels: {app.kubernetes.io/name: rackpool-metrics}
spec:
  selector: {app.kubernetes.io/name: rackpool}
  clusterIP: None
  publishNotReadyAddresses: true
  ports: [{name: metrics, port: {{ int .Values.metrics.port }}}]
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: rackpool-dashboard
  labels: {{ toJson .Values.metrics.dashboardLabels }}
data:
  rackpool.json: {{ .Files.Get "files/dashboard.json" | toJson }}
{{- if .Capabilities.APIVersions.Has "monitoring.coreos.com/v1" }}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: rackpool
  labels: {{ toJson .Values.metrics.labels }}
spec:
  selector: {matchLabels: {app.kubernetes.io/name: rackpool-metrics}}
  endpoints:
    - port: metrics
      # The alerts take each job for one rack.
      relabelings:
        - {targetLabel: job, replacement: rackpool/{{ .Release.Namespace }}}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_node_name]}
{{- if .Values.isFirstRack }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: rackpool
  labels: {{ toJson .Values.metrics.labels }}
spec: {{ .Files.Get "files/alerts.yml" | fromYaml | toJson }}
{{- end }}
{{- end }}

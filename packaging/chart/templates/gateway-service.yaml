{{- if .Values.gateway.enabled }}
apiVersion: v1
kind: Service
metadata: {name: rackpool-gateway}
spec:
  selector: {app.kubernetes.io/name: rackpool}
  internalTrafficPolicy: Local
  # The gateway is the host's process, so it also serves while an installer runs.
  publishNotReadyAddresses: true
  ports: [{name: redis, port: 6379, targetPort: {{ int .Values.gateway.port }}}]
{{- end }}

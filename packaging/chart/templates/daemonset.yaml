apiVersion: apps/v1
kind: DaemonSet
metadata: {name: rackpool}
spec:
  selector: {matchLabels: {app.kubernetes.io/name: rackpool}}
  updateStrategy: {rollingUpdate: {maxUnavailable: {{ toJson .Values.maxUnavailable }}}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: rackpool}
      annotations:
        rackpool/settings-hash: {{ include (print .Template.BasePath "/settings.yaml") . | sha256sum | quote }}
    spec:
      nodeSelector: {{ toJson .Values.nodeSelector }}
      {{- with .Values.removedNodes }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchFields:
                  {{- range . }}
                  - {key: metadata.name, operator: NotIn, values: [{{ quote . }}]}
                  {{- end }}
      {{- end }}
      {{- include "rackpool.pod" . | nindent 6 }}
        - name: settings
          projected:
            defaultMode: 0400
            sources:
              - secret: {name: rackpool-settings}
              - secret:
                  name: {{ toJson .Values.pool.credentialsSecret }}
                  items:
                    - {key: ca.pem, path: credentials/ca.pem}
                    - {key: node.pem, path: credentials/node.pem}
      initContainers:
        - name: install
          args: [install]
          {{- include "rackpool.installer" . | nindent 10 }}
            - {name: settings, mountPath: /settings, readOnly: true}
      # It stands for the host's node process in Services and rollouts.
      containers:
        - name: node
          image: {{ toJson .Values.image }}
          command: [sleep, inf]
          securityContext:
            runAsUser: 65534
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          resources: {requests: {cpu: 1m, memory: 4Mi}}
          readinessProbe:
            httpGet: {host: 127.0.0.1, port: {{ int .Values.metrics.port }}, path: /healthz}
            periodSeconds: 2
            timeoutSeconds: 2

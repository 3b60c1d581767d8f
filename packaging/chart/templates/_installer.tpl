{{/* What the pods of the DaemonSet and of the removal job share. */}}
{{- define "rackpool.pod" -}}
serviceAccountName: rackpool-node-taint
automountServiceAccountToken: false
enableServiceLinks: false
hostPID: true
hostNetwork: true
priorityClassName: system-node-critical
tolerations: [{operator: Exists}]
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
volumes:
  - {name: host, hostPath: {path: /opt/rackpool, type: DirectoryOrCreate}}
  # rackpool-host finds this volume by its name, in the kubelet's directory.
  - name: token
    projected:
      defaultMode: 0400
      sources:
        - serviceAccountToken: {path: token}
        - configMap: {name: kube-root-ca.crt}
{{- end }}

{{- define "rackpool.installer" -}}
image: {{ required "set image to the image of scripts/build_image.py" .Values.image | toJson }}
securityContext: {privileged: true}
terminationMessagePolicy: FallbackToLogsOnError
env:
  - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
  - {name: POD_UID, valueFrom: {fieldRef: {fieldPath: metadata.uid}}}
  - {name: HEALTH_URL, value: "http://127.0.0.1:{{ int .Values.metrics.port }}/healthz"}
  - {name: START_TIMEOUT_S, value: "{{ int .Values.startTimeoutSeconds }}"}
  - name: API_SERVER
    value: {{ .Values.apiServer | default "https://$(KUBERNETES_SERVICE_HOST):$(KUBERNETES_SERVICE_PORT)" | toJson }}
volumeMounts:
  - {name: host, mountPath: /host/opt/rackpool}
  - {name: token, mountPath: /token, readOnly: true}
{{- end }}

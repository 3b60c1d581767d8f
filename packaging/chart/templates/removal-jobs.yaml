{{- range .Values.removedNodes }}
---
apiVersion: batch/v1
kind: Job
metadata:
  # A job's pod template is immutable, so another template needs another name.
  name: rackpool-remove-{{ print . (include "rackpool.pod" $) (include "rackpool.installer" $) | sha256sum | trunc 12 }}
  labels: {app.kubernetes.io/name: rackpool-remove}
spec:
  template:
    spec:
      nodeName: {{ quote . }}
      restartPolicy: OnFailure
      {{- include "rackpool.pod" $ | nindent 6 }}
      containers:
        - name: uninstall
          args: [uninstall]
          {{- include "rackpool.installer" $ | nindent 10 }}
{{- end }}

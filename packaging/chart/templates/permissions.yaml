# The admission policy of files/node-taint-rbac.yml recognises this name.
apiVersion: v1
kind: ServiceAccount
metadata: {name: rackpool-node-taint}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: rackpool-node-taint-{{ .Release.Namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: rackpool-node-taint}
subjects:
  - {kind: ServiceAccount, name: rackpool-node-taint, namespace: {{ quote .Release.Namespace }}}
{{- if .Values.isFirstRack }}
---
{{ .Files.Get "files/node-taint-rbac.yml" }}
{{- if .Values.requirePullForDebugContainers }}
---
{{ .Files.Get "files/pull-policy.yml" }}
{{- end }}
{{- end }}

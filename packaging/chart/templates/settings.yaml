{{- define "rackpool.toml" -}}
[pool]
address = {{ required "set pool.address to the pool process's HOST:PORT" .Values.pool.address | toJson }}
credentials = "/opt/rackpool/current/credentials"

[metrics]
listen = "0.0.0.0:{{ int .Values.metrics.port }}"
max_tenants = {{ int .Values.metrics.maxTenants }}
{{ if .Values.gateway.enabled }}
[gateway]
listen = "0.0.0.0:{{ int .Values.gateway.port }}"
{{ .Values.gateway.settings }}
{{ end }}
{{ .Values.settings }}
{{ end }}

{{- define "rackpool.environment" -}}
{{ range $name, $value := .Values.environment -}}
{{ $name }}={{ toString $value | quote }}
{{ end -}}
{{ end -}}

# A Secret, because a proxy's URL or a registry's header can hold a password.
apiVersion: v1
kind: Secret
metadata: {name: rackpool-settings}
stringData:
  rackpool.toml: {{ include "rackpool.toml" . | toJson }}
  environment: {{ include "rackpool.environment" . | toJson }}

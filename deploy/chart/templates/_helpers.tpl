{{- define "stratum.labels" -}}
app.kubernetes.io/name: stratum
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* Takes the root, and the name of a role or "shipper". */}}
{{- define "stratum.componentLabels" -}}
{{ include "stratum.labels" (first .) }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "stratum.image" -}}
{{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
{{- end }}

{{- define "stratum.scheme" -}}
{{ ternary "https" "http" .Values.tls }}
{{- end }}

{{- define "stratum.containerSecurity" -}}
{ allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
{{- end }}

{{/* Takes the root, and the settings of a role. Its own variables override these. */}}
{{- define "stratum.env" -}}
{{- $values := (first .).Values -}}
STRATUM_STORE: {{ $values.store | quote }}
STRATUM_RETENTION: {{ $values.retention | quote }}
# Any role may create the store, and would go by its own memory. It is the catalog's that holds the ids.
STRATUM_ID_SHARDS: {{ div ($values.roles.catalog.memoryMiB | default $values.defaults.memoryMiB) 1024 | max 1 | min 8 | quote }}
# Every address, of IPv4 and IPv6.
STRATUM_HTTP: "[::]:4318"
STRATUM_GRPC: "[::]:4317"
STRATUM_PEER: "[::]:4319"
STRATUM_ADVERTISE: "$(POD_IP):4319"
STRATUM_MEMORY: {{ div (mul (last .).memoryMiB 7) 8 }}MiB
STRATUM_CACHE_SIZE: {{ (last .).cacheGiB }}GiB
STRATUM_KEYS: /etc/stratum/keys.toml
{{- with $values.publicUrl }}
STRATUM_PUBLIC_URL: {{ quote . }}
{{- end }}
{{- with $values.oidc.issuer }}
STRATUM_OIDC_ISSUER: {{ quote . }}
STRATUM_OIDC_CLIENT_ID: {{ quote $values.oidc.clientId }}
STRATUM_OIDC_GROUPS_CLAIM: {{ quote $values.oidc.groupsClaim }}
STRATUM_OIDC_CLIENT_SECRET_FILE: /etc/stratum/oidc-secret
{{- end }}
{{- if $values.tls }}
STRATUM_TLS_CERT: /etc/stratum/tls.crt
STRATUM_TLS_KEY: /etc/stratum/tls.key
{{- else }}
STRATUM_NO_TLS: "true"
{{- end }}
{{- end }}

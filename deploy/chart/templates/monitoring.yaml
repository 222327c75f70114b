{{- if .Values.monitoring.enabled }}
{{- $labels := merge (include "stratum.labels" . | fromYaml) .Values.monitoring.labels }}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec: {{- .Files.Get "alerts.yaml" | nindent 2 }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec:
  # The rules expect the job "stratum".
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{- include "stratum.labels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: http
      scheme: {{ include "stratum.scheme" . }}
      authorization:
        credentials: { name: {{ quote .Values.monitoring.keySecret }}, key: key }
      {{- if .Values.tls }}
      tlsConfig:
        # Pods are scraped by their addresses, which no certificate names.
        serverName: {{ .Release.Name }}-query
        {{- with .Values.caSecret }}
        ca: { secret: { name: {{ quote . }}, key: ca.crt } }
        {{- end }}
      {{- end }}
{{- end }}

{{- /* Shippers send to the first, and people ask the second. */ -}}
{{- range $name := list "ingest" "query" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "stratum.componentLabels" (list $ $name) | nindent 4 }}
spec:
  selector: {{- include "stratum.componentLabels" (list $ $name) | nindent 4 }}
  ports:
    - { name: http, port: 4318 }
    - { name: grpc, port: 4317 }
{{- end }}

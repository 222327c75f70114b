{{- if .Values.shipper.enabled }}
{{- $labels := include "stratum.componentLabels" (list . "shipper") | fromYaml }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-shipper
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      # Only root may read the kubelet's logs. It needs no capability for that.
      securityContext: { runAsUser: 0, runAsGroup: 0, seccompProfile: { type: RuntimeDefault } }
      nodeSelector: { kubernetes.io/os: linux }
      tolerations: {{ toJson .Values.shipper.tolerations }}
      volumes:
        - { name: logs, hostPath: { path: /var/log/pods } }
        {{- range $number, $path := .Values.shipper.linkedDirs }}
        - { name: linked-{{ $number }}, hostPath: { path: {{ quote $path }}, type: DirectoryOrCreate } }
        {{- end }}
        - name: state
          hostPath:
            path: {{ printf "%s/%s/%s" .Values.shipper.stateDir .Release.Namespace .Release.Name | quote }}
            type: DirectoryOrCreate
        {{- with .Values.caSecret }}
        - { name: ca, secret: { secretName: {{ quote . }}, items: [{ key: ca.crt, path: ca.crt }] } }
        {{- end }}
      containers:
        - name: shipper
          image: {{ include "stratum.image" . }}
          args: [ingest, --follow, "/var/log/pods/*/*/*.log", "--host=$(NODE_NAME)", --state-dir=/state]
          env:
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: STRATUM_URL, value: "{{ include "stratum.scheme" . }}://{{ .Release.Name }}-ingest:4318" }
            - name: STRATUM_KEY
              valueFrom: { secretKeyRef: { name: {{ quote .Values.shipper.keySecret }}, key: key } }
            {{- if .Values.caSecret }}
            - { name: SSL_CERT_FILE, value: /etc/stratum/ca.crt }
            {{- end }}
          resources: {{ toJson .Values.shipper.resources }}
          securityContext: {{ include "stratum.containerSecurity" . }}
          volumeMounts:
            - { name: logs, mountPath: /var/log/pods, readOnly: true }
            {{- range $number, $path := .Values.shipper.linkedDirs }}
            - { name: linked-{{ $number }}, mountPath: {{ quote $path }}, readOnly: true }
            {{- end }}
            - { name: state, mountPath: /state }
            {{- if .Values.caSecret }}
            - { name: ca, mountPath: /etc/stratum, readOnly: true }
            {{- end }}
{{- end }}

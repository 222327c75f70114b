{{- /* A Deployment and a disruption budget for each role. No pod keeps anything: its /tmp is a cache. */ -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "stratum.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
automountServiceAccountToken: false
{{- range $name, $own := .Values.roles }}
{{- $role := mergeOverwrite (deepCopy $.Values.defaults) $own }}
{{- $labels := include "stratum.componentLabels" (list $ $name) | fromYaml }}
{{- $env := mergeOverwrite (include "stratum.env" (list $ $role) | fromYaml) $.Values.env $role.env }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{ toJson $labels }}
spec:
  replicas: {{ $own.replicas }}
  selector:
    matchLabels: {{ toJson $labels }}
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  template:
    metadata:
      labels: {{ merge (dict) $labels $.Values.podLabels | toJson }}
    spec:
      serviceAccountName: {{ $.Release.Name }}
      # Or each Service would put STRATUM_* variables into the environment.
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      securityContext: { runAsNonRoot: true, seccompProfile: { type: RuntimeDefault } }
      nodeSelector: {{ toJson $role.nodeSelector }}
      tolerations: {{ toJson $role.tolerations }}
      # Neither of these keeps a pod from starting, so those of a lost zone move to the others.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ toJson $labels }}
          # Or the pods that a rollout is about to end would count.
          matchLabelKeys: [pod-template-hash]
      # No second constraint, which the scheduler would ignore on machines without a zone.
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{ toJson $labels }}
      volumes:
        - { name: secrets, secret: { secretName: {{ quote $.Values.secret }} } }
        - { name: cache, emptyDir: {} }
      containers:
        - name: stratum
          image: {{ include "stratum.image" $ }}
          args: [serve, --role={{ $name }}]
          envFrom: {{ toJson $.Values.envFrom }}
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            {{- range $variable, $value := $env }}
            - { name: {{ quote $variable }}, value: {{ quote $value }} }
            {{- end }}
          ports:
            - { name: http, containerPort: 4318 }
            - { name: grpc, containerPort: 4317 }
            - { name: peer, containerPort: 4319 }
          # There is no liveness probe: a restart cures no outage of the bucket, and would empty every cache.
          # Nor is there a preStop: a node whose /ready is being polled serves for 8 s after SIGTERM.
          readinessProbe:
            httpGet: { path: /ready, port: http, scheme: {{ include "stratum.scheme" $ | upper }} }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests:
              cpu: {{ quote $role.cpu }}
              memory: {{ int $role.memoryMiB }}Mi
              ephemeral-storage: {{ mul $role.cacheGiB 2 }}Gi
            limits:
              memory: {{ int $role.memoryMiB }}Mi
          securityContext: {{ include "stratum.containerSecurity" $ }}
          volumeMounts:
            - { name: secrets, mountPath: /etc/stratum, readOnly: true }
            - { name: cache, mountPath: /tmp }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{ toJson $labels }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ toJson $labels }}
{{- end }}

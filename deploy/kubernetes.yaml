# One Deployment for each role. No pod keeps anything: the only mount is the Secret, and the cache is in the container's /tmp.
# docs/guide.md says what to fill in, and what could not be tested.
apiVersion: v1
kind: List
items:
  - apiVersion: v1
    kind: ConfigMap
    metadata: { name: stratum }
    data:
      STRATUM_STORE: s3://YOUR-BUCKET/stratum
      AWS_REGION: us-east-1
      STRATUM_RETENTION: 30d
      # Every address, of IPv4 and IPv6.
      STRATUM_HTTP: "[::]:4318"
      STRATUM_GRPC: "[::]:4317"
      STRATUM_PEER: "[::]:4319"
      STRATUM_KEYS: /etc/stratum/keys.toml
      STRATUM_TLS_CERT: /etc/stratum/tls.crt
      STRATUM_TLS_KEY: /etc/stratum/tls.key
      # The containers have 8 GiB.
      STRATUM_MEMORY: 7GiB
      STRATUM_CACHE_SIZE: 10GiB

  # Bind it to a cloud role that may use the bucket.
  - apiVersion: v1
    kind: ServiceAccount
    metadata: { name: stratum }

  - apiVersion: apps/v1
    kind: Deployment
    metadata: { name: stratum-catalog }
    spec:
      # One leads and one stands by.
      replicas: 2
      selector: { matchLabels: &catalog { app: stratum, role: catalog } }
      template:
        metadata: { labels: *catalog }
        spec: &pod
          serviceAccountName: stratum
          # Or each Service would put STRATUM_* variables into the environment.
          enableServiceLinks: false
          securityContext: { runAsNonRoot: true, seccompProfile: { type: RuntimeDefault } }
          topologySpreadConstraints:
            - topologyKey: kubernetes.io/hostname
              maxSkew: 1
              whenUnsatisfiable: ScheduleAnyway
              labelSelector: { matchLabels: { app: stratum } }
              matchLabelKeys: [role]
          volumes:
            - { name: secrets, secret: { secretName: stratum } }
          containers:
            - name: stratum
              image: YOUR-REGISTRY/stratum:0.2.0
              args: [serve]
              envFrom:
                - configMapRef: { name: stratum }
              env:
                - { name: STRATUM_ROLE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['role']" } } }
                - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
                - { name: STRATUM_ADVERTISE, value: "$(POD_IP):4319" }
              ports:
                - { name: http, containerPort: 4318 }
                - { name: grpc, containerPort: 4317 }
                - { name: peer, containerPort: 4319 }
              # There is no liveness probe: a restart cures no outage of the bucket, and would empty every cache.
              # Nor is there a preStop: a node whose /ready is being polled serves for 8 s after SIGTERM.
              readinessProbe:
                httpGet: { path: /ready, port: http, scheme: HTTPS }
                periodSeconds: 2
                timeoutSeconds: 2
              resources:
                requests: { cpu: "2", memory: 8Gi, ephemeral-storage: 20Gi }
                limits: { memory: 8Gi }
              securityContext: { allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
              volumeMounts:
                - { name: secrets, mountPath: /etc/stratum, readOnly: true }

  - apiVersion: apps/v1
    kind: Deployment
    metadata: { name: stratum-ingest }
    spec:
      replicas: 2
      selector: { matchLabels: &ingest { app: stratum, role: ingest } }
      template: { metadata: { labels: *ingest }, spec: *pod }

  - apiVersion: apps/v1
    kind: Deployment
    metadata: { name: stratum-query }
    spec:
      replicas: 2
      selector: { matchLabels: &query { app: stratum, role: query } }
      template: { metadata: { labels: *query }, spec: *pod }

  - apiVersion: apps/v1
    kind: Deployment
    metadata: { name: stratum-compact }
    spec:
      replicas: 1
      selector: { matchLabels: &compact { app: stratum, role: compact } }
      template: { metadata: { labels: *compact }, spec: *pod }

  - apiVersion: v1
    kind: Service
    metadata: { name: stratum-ingest }
    spec:
      selector: *ingest
      ports: &ports
        - { name: http, port: 4318 }
        - { name: grpc, port: 4317 }

  - apiVersion: v1
    kind: Service
    metadata: { name: stratum-query }
    spec: { selector: *query, ports: *ports }

  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: { name: stratum }
    spec: { maxUnavailable: 1, selector: { matchLabels: { app: stratum } } }

# docs/install.md has the steps, and says what has been tested.

# Required: s3://bucket/prefix, gs://bucket/prefix or az://container/prefix.
store: ""
# For a new store. Later, use `stratum retention`.
retention: 30d

image:
  # Required: where you pushed the image.
  repository: ""
  # By default, the chart's version.
  tag: ""
  pullSecrets: []

# A Secret with keys.toml, and with tls.crt and tls.key. Nodes read it again when it changes.
secret: stratum
# Turn it off only if a mesh or a proxy in front does TLS.
tls: true

# Where people open the web UI, for signing in and for the links in alerts.
publicUrl: ""
# Single sign-on, if there is an issuer. Add the client's secret to the Secret above, as oidc-secret.
oidc:
  issuer: ""
  clientId: stratum
  groupsClaim: groups

# More variables for all nodes, such as AWS_REGION or STRATUM_SLOW_QUERY.
env: {}
# Sources of variables, such as [{secretRef: {name: bucket-credentials}}].
envFrom: []
# These bind the nodes to a cloud's identity that may use the bucket.
serviceAccountAnnotations: {}
podLabels: {}

# A Deployment for each, spread over zones and machines. A role can override anything in `defaults`. See docs/sizing.md.
roles:
  # One leads and one stands by.
  catalog: { replicas: 2 }
  ingest: { replicas: 2 }
  query: { replicas: 2 }
  compact: { replicas: 1 }

defaults:
  cpu: 2
  # The container's limit. The node keeps to seven eighths of it.
  memoryMiB: 8192
  # The container asks for twice as much ephemeral storage, since queries spill there too.
  cacheGiB: 10
  env: {}
  nodeSelector: {}
  tolerations: []

# The alert rules and a PodMonitor. They need the Prometheus Operator.
monitoring:
  enabled: false
  # A Secret whose `key` has the scope metrics.
  keySecret: stratum-metrics-key
  # Those by which your Prometheus selects rules and monitors.
  labels: {}

# A DaemonSet that ships the logs of every container in the cluster.
shipper:
  enabled: false
  # A Secret whose `key` has the scope write.
  keySecret: stratum-write-key
  # On each machine, for what has been shipped from it.
  stateDir: /var/lib/stratum-shipper
  # Where links in /var/log/pods lead, as they do if Docker runs the pods.
  linkedDirs: [/var/lib/docker/containers]
  resources:
    requests: { cpu: 100m, memory: 128Mi }
    limits: { memory: 1Gi }
  tolerations: [{ operator: Exists }]

# A Secret whose ca.crt the shipper and Prometheus trust, if no public authority signed tls.crt.
caSecret: ""

# The OpenTelemetry Collector (contrib, 0.165) in front of Stratum. docs/collector.md gives the reasons.
#
#   otelcol-contrib --config collector.yaml --feature-gates stanza.synchronousLogEmitter
#
# The tests run this very file, with only its addresses and folders replaced.

extensions:
  file_storage:
    directory: /var/lib/otelcol
    create_directory: true

receivers:
  otlp:
    protocols:
      grpc:
        endpoint: 127.0.0.1:14317
      http:
        endpoint: 127.0.0.1:14318
  file_log:
    include: [/var/log/apps/*.log]
    start_at: beginning
    # Longer lines are split. A request has 100, and must stay under 64 MiB even if every byte is
    # invalid and is replaced with three.
    max_log_size: 200KiB
    storage: file_storage
    resource:
      service.name: files
    retry_on_failure:
      enabled: true
      max_elapsed_time: 0

processors:
  # Ahead of the queue, so that a log has the same uid in every try.
  transform/uid:
    log_statements:
      - conditions: ['log.attributes["log.record.uid"] == nil']
        statements:
          # Stratum would store this time anyway. Stated, it makes the uid much quicker to look up.
          - set(log.time_unix_nano, log.observed_time_unix_nano) where log.time_unix_nano == 0
          - set(log.attributes["log.record.uid"], UUID())

exporters:
  otlp_grpc: &stratum
    # With https:// the Collector uses TLS, in spite of `insecure`.
    endpoint: ${env:STRATUM_GRPC_URL:-http://127.0.0.1:4317}
    tls:
      insecure: true
    headers:
      authorization: Bearer ${env:STRATUM_KEY:-none}
    compression: zstd
    # An ack waits for the bucket, and now and then for a new catalog leader. The default for gRPC is 5 s.
    timeout: 30s
    retry_on_failure:
      initial_interval: 1s
      max_interval: 10s
      # Never give up: the default drops data after five minutes of outage.
      max_elapsed_time: 0
    sending_queue:
      storage: file_storage
      # Each request waits up to a second for its ack, so this is about the least that is sent in a second.
      num_consumers: 256
      queue_size: 100000
      block_on_overflow: true
      # For more than about 40,000 lines a second, add `batch: {}` here.
  # The same over HTTP: name it in the pipelines instead.
  otlp_http:
    <<: *stratum
    endpoint: ${env:STRATUM_HTTP_URL:-http://127.0.0.1:4318}
    # Or most connections would be closed and opened again between flushes.
    keepalive:
      max_idle_conns: 256
      max_idle_conns_per_host: 256

service:
  extensions: [file_storage]
  pipelines:
    logs:
      receivers: [otlp, file_log]
      processors: [transform/uid]
      exporters: [otlp_grpc]
    traces:
      receivers: [otlp]
      exporters: [otlp_grpc]

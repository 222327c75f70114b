# The OpenTelemetry Collector (contrib, 0.165) in front of Stratum. docs/collector.md gives the reasons.
#
#   HOSTNAME=$(hostname) otelcol-contrib --config collector.yaml --feature-gates stanza.synchronousLogEmitter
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
        include_metadata: true
      http:
        endpoint: 127.0.0.1:14318
        # For the header Idempotency-Key.
        include_metadata: true
  file_log:
    include: [/var/log/apps/*.log]
    start_at: beginning
    # Longer lines are split. A request has 100, and must stay under 64 MiB even if every byte is
    # invalid and is replaced with three.
    max_log_size: 200KiB
    # Files that agree in so many first bytes are taken for one. A banner can fill the default of 1,000.
    fingerprint_size: 8KiB
    # Or such a file that follows a longer one would be skipped until it is as long.
    on_truncate: read_whole_file
    # Twice the files, at least. With fewer, two such files could be read again at every poll.
    max_concurrent_files: 8192
    storage: file_storage
    resource:
      service.name: files
    # For transform/uid, which takes them off again.
    include_file_path: true
    include_file_record_offset: true
    operators:
      - {type: move, from: 'attributes["log.file.path"]', to: 'attributes["uid.path"]'}
      - {type: move, from: 'attributes["log.file.record_offset"]', to: 'attributes["uid.offset"]'}
    retry_on_failure:
      enabled: true
      max_elapsed_time: 0

processors:
  # Ahead of the queue, so that a log has the same uid in every try. A uid is the name of the log's
  # batch, and its place there.
  transform/uid:
    error_mode: silent
    log_statements:
      - shared_cache: true
        statements:
          - set(log.cache, {"hash":"", "place":0, "digits":0, "stated":{}, "fine":{}, "nanoseconds":{}}) where log.cache["hash"] == nil
      # After a kill, a file's last batches are read again. Nothing here says which file had that path,
      # so only their text can tell them from the next file's. It does once its lines have begun with
      # different times whose fractions have 18 digits in all: six in milliseconds, or three finer ones.
      # The batch is named by its lines up to there, since it may be longer the second time.
      - shared_cache: true
        conditions: ['log.attributes["uid.path"] != nil and log.cache["digits"] < 18 and "${env:HOSTNAME:-}" != ""']
        statements:
          - set(log.cache["hash"], XXH128(Concat([log.cache["hash"], log.attributes["uid.offset"], log.body], " ")))
          - set(log.cache["line"], ExtractPatterns(log.body, "^(?:<\\d+>\\d? ?|\\[|(?:time|ts)=\"?|\\{(?:[^{]*,)? ?\"(?:@?timestamp|time|ts|@t)\":\\s?\")?(?:20[2-9]\\d[-/]\\d\\d[-/]\\d\\d[T ]|[A-Z][a-z]{2} [ \\d]\\d )(?P<time>\\d\\d:\\d\\d:\\d\\d[.,](?P<fraction>\\d{2,5}[1-9]))"))
          - set(log.cache["digits"], log.cache["digits"] + Len(log.cache["line"]["fraction"])) where log.cache["line"]["time"] != nil and log.cache["stated"][log.cache["line"]["time"]] == nil
          - set(log.cache["stated"][log.cache["line"]["time"]], true) where log.cache["line"]["time"] != nil
      - shared_cache: true
        conditions: ['log.attributes["uid.path"] != nil and log.cache["digits"] >= 18']
        statements:
          # Neighbours' uids begin alike, and so are looked up together.
          - set(log.attributes["log.record.uid"], Concat([XXH3(Concat(["${env:HOSTNAME:-}", log.attributes["uid.path"], log.attributes["uid.offset"] / 1000000], " ")), log.cache["hash"], log.attributes["uid.offset"]], "-"))
      # Hashes a program's batch.
      - shared_cache: true
        conditions: ['log.attributes["uid.path"] == nil']
        statements:
          - set(log.cache["before"], log.cache["hash"])
          - set(log.cache["hash"], XXH128(Concat([log.cache["hash"], log.time_unix_nano, log.observed_time_unix_nano, log.severity_number, log.severity_text, log.event_name, log.trace_id.string, log.span_id.string, scope.name, log.body.string, resource.attributes, scope.attributes, log.attributes], " ")))
          # That fails for an attribute that is NaN or infinite, which has no JSON.
          - set(log.cache["all"], {"resource":resource.attributes, "scope":scope.attributes, "log":log.attributes, "body":log.body, "rest":[log.time_unix_nano, log.observed_time_unix_nano, log.severity_number, log.severity_text, log.event_name, log.trace_id.string, log.span_id.string, scope.name]}) where log.cache["hash"] == log.cache["before"]
          - flatten(log.cache["all"], resolveConflicts = true) where log.cache["hash"] == log.cache["before"]
          - set(log.cache["hash"], XXH128(Concat([log.cache["hash"], ToKeyValueString(log.cache["all"], sort_output = true)], " "))) where log.cache["hash"] == log.cache["before"]
          - delete_key(log.cache, "all")
          # If even that has failed, the hash cannot name the batch.
          - set(log.cache["name"], UUID()) where log.cache["hash"] == log.cache["before"]
      # A program that sends a batch again under its key gets the same uids.
      - shared_cache: true
        conditions: ['log.cache["name"] == nil and log.attributes["uid.path"] == nil']
        statements:
          - set(log.cache["name"], XXH128(Concat([log.cache["hash"], otelcol.client.metadata["idempotency-key"][0]], " "))) where otelcol.client.metadata["idempotency-key"] != nil and otelcol.client.metadata["idempotency-key"][0] != ""
      # So does one whose times are so fine that no other batch can equal it by chance.
      - shared_cache: true
        conditions: ['log.cache["name"] == nil and log.attributes["uid.path"] == nil']
        statements:
          - set(log.cache["time"], log.observed_time_unix_nano)
          - set(log.cache["time"], log.time_unix_nano) where log.observed_time_unix_nano == 0
          - set(log.cache["rest"], log.cache["time"] - log.cache["time"] / 1000000 * 1000000)
          - set(log.cache["fine"][String(log.cache["time"])], true) where log.cache["rest"] > 1000 and log.cache["rest"] < 999000
          - set(log.cache["nanoseconds"][String(log.cache["time"])], true) where log.cache["rest"] > 1000 and log.cache["rest"] < 999000 and log.cache["rest"] / 100 * 100 != log.cache["rest"]
          - set(log.cache["name"], log.cache["hash"]) where Len(log.cache["fine"]) >= 16 or Len(log.cache["nanoseconds"]) >= 3
      # Any other batch has a random name, so that equal events are all kept.
      - shared_cache: true
        conditions: ['log.attributes["log.record.uid"] == nil']
        statements:
          - set(log.cache["name"], UUID()) where log.cache["name"] == nil
          - set(log.cache["place"], log.cache["place"] + 1)
          # Stratum would store this time anyway. Stated, it makes the uid much quicker to look up.
          - set(log.time_unix_nano, log.observed_time_unix_nano) where log.time_unix_nano == 0
          - set(log.attributes["log.record.uid"], Concat([log.cache["name"], log.cache["place"]], "-"))
      - conditions: ['log.attributes["uid.path"] != nil']
        statements:
          - delete_matching_keys(log.attributes, "^uid\\.(path|offset)$$")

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

# The OpenTelemetry Collector (contrib, 0.165) in front of Stratum. docs/collector.md gives the reasons.
#
# It takes OTLP from programs. For files, run `stratum ingest --follow`.
# Start it with collector.sh, which guards its queues.
#
# The tests run this very file, with only its addresses and folders replaced.
# The queues are stored under the name of the exporter. Do not rename it.

extensions:
  file_storage/synced:
    # If it cannot write here, the Collector throws away what it had queued. So collector.sh reserves three times
    # what the queues may hold.
    directory: /var/lib/otelcol
    create_directory: true
    # What the Collector acknowledges must outlast a power cut.
    fsync: true

receivers:
  otlp:
    protocols:
      # 64 MiB, as a node takes.
      grpc:
        endpoint: 127.0.0.1:14317
        max_recv_msg_size_mib: 64
        include_metadata: true
      http:
        endpoint: 127.0.0.1:14318
        max_request_body_size: 67108864
        # For the header Idempotency-Key.
        include_metadata: true

processors:
  # A queue drops a request that it cannot read back, as one with a value that is nested some 30 deep. So a record's values
  # become their JSON if, flattened by 28 levels, they could be flattened further. Flattening takes the square of the
  # number of values, so it is spared those whose JSON has few brackets or, outside its strings, at most 16 levels of them.
  transform/depth:
    error_mode: silent
    log_statements:
      - statements:
          - set(log.cache["flat"], log.attributes)
          - set(log.cache["flat"]["the body"], log.body) where IsMap(log.body) or IsList(log.body)
          - set(log.cache["shape"], String(log.cache["flat"]))
          - set(log.cache["shape"], "") where Len(Split(log.cache["shape"], "{")) + Len(Split(log.cache["shape"], "[")) <= 16
          - replace_pattern(log.cache["shape"], "\"(?:[^\"\\\\]|\\\\.)*\"|[^][{}\"]+", "")
          - set(log.cache["flat"], {}) where IsMatch(log.cache["shape"], "^([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{][]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*$$")
          - flatten(log.cache["flat"], depth = 28)
          - set(log.cache["keys"], Keys(log.cache["flat"]))
          - flatten(log.cache["flat"], depth = 1)
          - stringify_all(log.attributes) where log.cache["keys"] != Keys(log.cache["flat"])
          - set(log.body, log.body.string) where log.cache["keys"] != Keys(log.cache["flat"])
    trace_statements:
      - statements:
          - set(span.cache["flat"], span.attributes)
          - set(span.cache["shape"], String(span.cache["flat"]))
          - set(span.cache["shape"], "") where Len(Split(span.cache["shape"], "{")) + Len(Split(span.cache["shape"], "[")) <= 16
          - replace_pattern(span.cache["shape"], "\"(?:[^\"\\\\]|\\\\.)*\"|[^][{}\"]+", "")
          - set(span.cache["flat"], {}) where IsMatch(span.cache["shape"], "^([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{][]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*$$")
          - flatten(span.cache["flat"], depth = 28)
          - set(span.cache["keys"], Keys(span.cache["flat"]))
          - flatten(span.cache["flat"], depth = 1)
          - stringify_all(span.attributes) where span.cache["keys"] != Keys(span.cache["flat"])
      - statements:
          - set(spanevent.cache["flat"], spanevent.attributes)
          - set(spanevent.cache["shape"], String(spanevent.cache["flat"]))
          - set(spanevent.cache["shape"], "") where Len(Split(spanevent.cache["shape"], "{")) + Len(Split(spanevent.cache["shape"], "[")) <= 16
          - replace_pattern(spanevent.cache["shape"], "\"(?:[^\"\\\\]|\\\\.)*\"|[^][{}\"]+", "")
          - set(spanevent.cache["flat"], {}) where IsMatch(spanevent.cache["shape"], "^([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{][]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*$$")
          - flatten(spanevent.cache["flat"], depth = 28)
          - set(spanevent.cache["keys"], Keys(spanevent.cache["flat"]))
          - flatten(spanevent.cache["flat"], depth = 1)
          - stringify_all(spanevent.attributes) where spanevent.cache["keys"] != Keys(spanevent.cache["flat"])
  # Ahead of the queues, so that a log has the same uid in every try. A uid is the name of the log's batch, and its place there.
  transform/programs:
    error_mode: silent
    log_statements:
      - shared_cache: true
        statements:
          - set(log.cache, {"hash":"", "place":0, "fine":{}, "nanoseconds":{}}) where log.cache["hash"] == nil
      # Hashes the batch.
      - shared_cache: true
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
        conditions: ['log.cache["name"] == nil']
        statements:
          - set(log.cache["name"], XXH128(Concat([log.cache["hash"], otelcol.client.metadata["idempotency-key"][0]], " "))) where otelcol.client.metadata["idempotency-key"] != nil and otelcol.client.metadata["idempotency-key"][0] != ""
      # So does one whose times are so fine that no other batch can equal it by chance.
      - shared_cache: true
        conditions: ['log.cache["name"] == nil']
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

exporters:
  otlp_grpc:
    # With https:// the Collector uses TLS, in spite of `insecure`.
    endpoint: ${env:STRATUM_GRPC_URL:-http://127.0.0.1:4317}
    tls:
      insecure: true
    headers:
      authorization: Bearer ${env:STRATUM_KEY:-none}
    compression: zstd
    # All that is in flight must cross the link in this time. A node waits as long, while the link is busy.
    timeout: 1h
    # So it is silence that ends a try: a minute of it.
    keepalive: {time: 30s, timeout: 30s}
    retry_on_failure:
      initial_interval: 1s
      max_interval: 10s
      # Never give up: the default drops data after five minutes of outage.
      max_elapsed_time: 0
    sending_queue:
      storage: file_storage/synced
      sizer: bytes
      # 4 GiB each for logs and for spans.
      queue_size: ${env:STRATUM_QUEUE_BYTES:-4294967296}
      block_on_overflow: true
      # Requests in flight. Each waits up to a second for its ack. A start deletes them from the disk and writes them back.
      num_consumers: 64
      # Splits at just over 1 MiB, which any record that Stratum takes fits. Compressed, that is less than nginx takes by
      # default. Never joins: that would put thousands of requests in flight.
      batch: {sizer: bytes, min_size: 0, max_size: 1049600}

service:
  extensions: [file_storage/synced]
  pipelines:
    logs:
      receivers: [otlp]
      processors: [transform/depth, transform/programs]
      exporters: [otlp_grpc]
    traces:
      receivers: [otlp]
      processors: [transform/depth]
      exporters: [otlp_grpc]

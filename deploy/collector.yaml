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
      - context: log
        statements:
          - &copy set(cache["flat"], attributes)
          - set(cache["flat"]["the body"], body) where IsMap(body) or IsList(body)
          - &write-json set(cache["shape"], String(cache["flat"]))
          - &count-brackets set(cache["shape"], "") where Len(Split(cache["shape"], "{")) + Len(Split(cache["shape"], "[")) <= 16
          - &keep-brackets replace_pattern(cache["shape"], "\"(?:[^\"\\\\]|\\\\.)*\"|[^][{}\"]+", "")
          - &spare-shallow set(cache["flat"], {}) where IsMatch(cache["shape"], "^([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{]([[{][]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*[]}])*$$")
          - &flatten flatten(cache["flat"], depth = 28)
          - &note-keys set(cache["keys"], Keys(cache["flat"]))
          - &flatten-further flatten(cache["flat"], depth = 1)
          - &judge set(cache["is deep"], true) where cache["keys"] != Keys(cache["flat"])
          # A value with a NaN or an infinity has no JSON, and would become an empty string. The first such attribute is
          # flattened under its own key. If there is another, all are flattened.
          - &note-nan set(cache["has a NaN"], true) where cache["is deep"] == true and cache["shape"] == nil
          - &copy-again set(cache["texts"], attributes) where cache["has a NaN"] == true
          - &fill-empty replace_all_patterns(cache["texts"], "value", "^$$", "-") where cache["has a NaN"] == true
          - &empty-nans stringify_all(cache["texts"]) where cache["has a NaN"] == true
          - &list-keys set(cache["keys"], Keys(cache["texts"])) where cache["has a NaN"] == true
          - &find-first set(cache["key"], cache["keys"][Index(Values(cache["texts"]), "")]) where cache["has a NaN"] == true
          - &take-first set(cache["first"]["value"], attributes[cache["key"]]) where cache["key"] != nil
          - &flatten-first flatten(cache["first"]) where cache["key"] != nil
          - &stringify-first stringify_all(cache["first"]) where cache["key"] != nil
          - &put-first set(attributes[cache["key"]], cache["first"]) where cache["key"] != nil and attributes[cache["key"]] != nil
          - &try-json set(cache["json"], String(attributes)) where cache["has a NaN"] == true
          - &flatten-all flatten(attributes) where cache["has a NaN"] == true and cache["json"] == nil
          - &stringify stringify_all(attributes) where cache["is deep"] == true
          - set(cache["body"]["value"], body) where cache["has a NaN"] == true and (IsMap(body) or IsList(body)) and body.string == ""
          - flatten(cache["body"]) where cache["body"] != nil
          - stringify_all(cache["body"]) where cache["body"] != nil
          - set(body, cache["body"]) where cache["body"] != nil
          - set(body, body.string) where cache["is deep"] == true
      - &depth-of-attributes
        context: resource
        statements:
          [*copy, *write-json, *count-brackets, *keep-brackets, *spare-shallow, *flatten, *note-keys, *flatten-further, *judge,
           *note-nan, *copy-again, *fill-empty, *empty-nans, *list-keys, *find-first, *take-first, *flatten-first,
           *stringify-first, *put-first, *try-json, *flatten-all, *stringify]
      - {<<: *depth-of-attributes, context: scope}
    trace_statements:
      - *depth-of-attributes
      - {<<: *depth-of-attributes, context: scope}
      - {<<: *depth-of-attributes, context: span}
      - {<<: *depth-of-attributes, context: spanevent}
  # Ahead of the queues, so that a log has the same uid in every try. A uid is the name of the log's batch, and its place there.
  transform/programs:
    error_mode: silent
    log_statements:
      - shared_cache: true
        statements:
          - set(log.cache, {"hash":"", "place":0, "fine":{}, "nanoseconds":{}, "least gap":0, "widest gap":0}) where log.cache["hash"] == nil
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
          - &observed-time set(log.cache["time"], log.observed_time_unix_nano)
          - &or-stated-time set(log.cache["time"], log.time_unix_nano) where log.observed_time_unix_nano == 0
          - set(log.cache["rest"], log.cache["time"] - log.cache["time"] / 1000000 * 1000000)
          - set(log.cache["fine"][String(log.cache["time"])], true) where log.cache["rest"] > 1000 and log.cache["rest"] < 999000 and Len(log.cache["fine"]) < 16
          - set(log.cache["nanoseconds"][String(log.cache["time"])], true) where log.cache["rest"] > 1000 and log.cache["rest"] < 999000 and log.cache["rest"] / 100 * 100 != log.cache["rest"] and Len(log.cache["nanoseconds"]) < 3
          # The gap to the time before, or -1.
          - &no-gap set(log.cache["gap"], -1)
          - &gap-ahead set(log.cache["gap"], log.cache["time"] - log.cache["last"]) where log.cache["last"] != nil and log.cache["time"] >= log.cache["last"]
          - &gap-back set(log.cache["gap"], log.cache["last"] - log.cache["time"]) where log.cache["last"] != nil and log.cache["time"] < log.cache["last"] and log.cache["time"] != 0
          - &note-last set(log.cache["last"], log.cache["time"]) where log.cache["time"] != 0
          - set(log.cache["repeats a time"], true) where log.cache["gap"] == 0
          - set(log.cache["least gap"], log.cache["gap"]) where log.cache["gap"] > 0 and (log.cache["least gap"] == 0 or log.cache["gap"] < log.cache["least gap"])
          - set(log.cache["widest gap"], log.cache["gap"]) where log.cache["gap"] > log.cache["widest gap"]
      # But all who read a coarse clock within one tick, of 0.9 to 17 ms, get the same nanosecond. A gap rules such a clock
      # out if it is no whole number of ticks, whichever number of them from 1 to 16 the least gap is.
      - shared_cache: true
        statements:
          - delete_key(log.cache, "last")
      - shared_cache: true
        conditions: ['log.cache["name"] == nil and log.cache["least gap"] >= 900000 and log.cache["is off the ticks"] == nil and log.cache["repeats a time"] == nil']
        statements:
          - *observed-time
          - *or-stated-time
          - *no-gap
          - *gap-ahead
          - *gap-back
          - *note-last
          - set(log.cache["ticks"], 1)
          # A tick varies by up to 20 ns, or one part in 45,000.
          - &try-more-ticks set(log.cache["ticks"], log.cache["ticks"] + 1) where log.cache["gap"] > 0 and (log.cache["gap"] + log.cache["gap"] / 45000) * log.cache["ticks"] / log.cache["least gap"] == (log.cache["gap"] - log.cache["gap"] / 45000) * log.cache["ticks"] / log.cache["least gap"]
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - *try-more-ticks
          - set(log.cache["is off the ticks"], true) where log.cache["ticks"] > 16
      # Nor do times show one if two lie within a tick, or if none repeats and all are far apart or evenly spaced.
      - shared_cache: true
        conditions: ['log.cache["name"] == nil and (Len(log.cache["fine"]) >= 16 or Len(log.cache["nanoseconds"]) >= 3)']
        statements:
          - set(log.cache["name"], log.cache["hash"]) where log.cache["least gap"] < 900000 or log.cache["is off the ticks"] == true
          - set(log.cache["name"], log.cache["hash"]) where log.cache["repeats a time"] == nil and (log.cache["least gap"] > 16 * 17000000 or log.cache["widest gap"] - log.cache["least gap"] < 450000)
      # Any other batch has a random name, so that equal events are all kept.
      - shared_cache: true
        conditions: ['log.attributes["log.record.uid"] == nil or log.attributes["log.record.uid"] == ""']
        statements:
          - set(log.cache["name"], UUID()) where log.cache["name"] == nil
          - set(log.cache["place"], log.cache["place"] + 1)
          # Stratum would store this time anyway. Stated, it makes the uid much quicker to look up.
          - set(log.time_unix_nano, log.observed_time_unix_nano) where log.time_unix_nano == 0
          - set(log.attributes["log.record.uid"], Concat([log.cache["name"], log.cache["place"]], "-"))
  # The node cuts a record of over 1 MiB to fit, and marks it. This only keeps one long string from taking a record past the
  # exporter's max_size. It comes last, so that uids and masking go by the whole.
  transform/strings:
    error_mode: silent
    log_statements:
      - &long-attributes {context: resource, statements: ['truncate_all(attributes, 1048576)']}
      - {<<: *long-attributes, context: scope}
      - {<<: *long-attributes, context: log}
      - context: log
        statements:
          - set(body, Substring(body, 0, 1048576, true)) where IsString(body) and Len(body) > 1048576
    trace_statements:
      - *long-attributes
      - {<<: *long-attributes, context: scope}
      - {<<: *long-attributes, context: span}
      - {<<: *long-attributes, context: spanevent}
      - context: span
        statements:
          - set(name, Substring(name, 0, 1048576, true)) where Len(name) > 1048576
          - set(status.message, Substring(status.message, 0, 1048576, true)) where Len(status.message) > 1048576

exporters:
  otlp_grpc:
    # With https:// the Collector uses TLS, in spite of `insecure`.
    endpoint: ${env:STRATUM_GRPC_URL:-http://127.0.0.1:4317}
    tls:
      insecure: true
    headers:
      authorization: Bearer ${env:STRATUM_KEY:-none}
      # So that no wrong key, large record or clock that is over a day ahead has records dropped after their ack.
      stratum-acknowledged: "true"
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
      # Splits at 16 MiB, which the smallest node takes, and drops a record that is larger still. Never joins: that would put
      # thousands of requests in flight.
      batch: {sizer: bytes, min_size: 0, max_size: 16777216}

service:
  extensions: [file_storage/synced]
  pipelines:
    logs:
      receivers: [otlp]
      processors: [transform/depth, transform/programs, transform/strings]
      exporters: [otlp_grpc]
    traces:
      receivers: [otlp]
      processors: [transform/depth, transform/strings]
      exporters: [otlp_grpc]

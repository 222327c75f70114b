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
          - set(log.cache["fine"][String(log.cache["time"])], true) where log.cache["rest"] > 1000 and log.cache["rest"] < 999000
          - set(log.cache["nanoseconds"][String(log.cache["time"])], true) where log.cache["rest"] > 1000 and log.cache["rest"] < 999000 and log.cache["rest"] / 100 * 100 != log.cache["rest"]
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
        conditions: ['log.attributes["log.record.uid"] == nil']
        statements:
          - set(log.cache["name"], UUID()) where log.cache["name"] == nil
          - set(log.cache["place"], log.cache["place"] + 1)
          # Stratum would store this time anyway. Stated, it makes the uid much quicker to look up.
          - set(log.time_unix_nano, log.observed_time_unix_nano) where log.time_unix_nano == 0
          - set(log.attributes["log.record.uid"], Concat([log.cache["name"], log.cache["place"]], "-"))
  # A record of over 1 MiB would be dropped after its ack. So it is cut to fit, and marked: first its longest attributes, if
  # those alone are too large, and then its body or its last events. This comes last, so that uids and masking go by the whole.
  # The Collector cannot tell a record's size as protobuf. So each "size" here is an upper bound of it, and what may be too
  # large is first turned into text, whose size is known.
  transform/size:
    error_mode: silent
    log_statements:
      - context: log
        # Protobuf takes under six times what text does. A value with a NaN or an infinity has no text.
        conditions:
          - Len(body.string) + Len(ToKeyValueString(attributes)) > 16384
          - (IsMap(body) or IsList(body)) and body.string == ""
          - &may-have-a-nan 'IsMatch(ToKeyValueString(attributes), "=(?: |$$)")'
        statements:
          - set(cache["part"], {"r":resource.attributes, "s":scope.attributes})
          # The size of a part is at most that of its JSON, and 12 bytes for each value.
          - &forget delete_matching_keys(cache, "^(json|values|size|text|may not fit)$$")
          - &write set(cache["json"], String(cache["part"]))
          - &add-text set(cache["size"], Len(cache["json"])) where cache["json"] != nil
          - &find-values replace_pattern(cache["json"], "\"(?:[^\"\\\\]|\\\\.)*\"|[^,[{\"]+", "") where cache["json"] != nil
          - &count-values set(cache["values"], Len(cache["json"])) where cache["json"] != nil
          - &add-values set(cache["size"], cache["size"] + 12 * cache["values"]) where cache["json"] != nil
          # It is also at most that of its flattened keys and values, and 16 bytes for each. That counts no escapes, and needs
          # no JSON. Bytes are joined as base64, so a quarter of all that is no string is taken off.
          - &choose set(cache["text"], 0) where cache["json"] == nil or (cache["size"] > 1024 and cache["values"] <= 4096)
          - &flatten-part flatten(cache["part"], resolveConflicts = true) where cache["text"] != nil
          - &count-paths set(cache["values"], Len(Split(Concat(Keys(cache["part"]), "."), "."))) where cache["json"] == nil
          - &join-text set(cache["text"], Len(Concat(Values(cache["part"]), ""))) where cache["text"] != nil
          - &empty-strings truncate_all(cache["part"], 0) where cache["text"] != nil
          - &take-off-base64 set(cache["text"], cache["text"] - Len(Concat(Values(cache["part"]), "")) / 4) where cache["text"] != nil
          - &add-keys set(cache["text"], cache["text"] + Len(Concat(Keys(cache["part"]), "")) + 16 * cache["values"]) where cache["text"] != nil
          - &take-less set(cache["size"], cache["text"]) where cache["text"] != nil and (cache["size"] == nil or cache["text"] < cache["size"])
          # A log's other fields take up to 80 bytes, of which 39 have been counted with its origin.
          - set(cache["free"], 1048576 - 41 - cache["size"] - Len(Concat([scope.name, scope.version, scope.schema_url, resource.schema_url, severity_text, event_name], "")))

          - set(cache["part"], {})
          - set(cache["part"]["b"], body) where IsMap(body) or IsList(body)
          - *forget
          - *write
          - *add-text
          - *find-values
          - *count-values
          - *add-values
          - *choose
          - *flatten-part
          - *count-paths
          - *join-text
          - *empty-strings
          - *take-off-base64
          - *add-keys
          - *take-less
          - set(cache["size"], Len(body)) where not (IsMap(body) or IsList(body))
          - set(cache["body size"], cache["size"])
          - set(cache["room"], cache["free"] - 2048)
          - set(cache["room"], cache["free"] - cache["size"]) where cache["size"] < 2048

          - &take-attributes set(cache["part"], attributes)
          - *forget
          - *write
          - *add-text
          - *find-values
          - *count-values
          - *add-values
          - *choose
          - *flatten-part
          - *count-paths
          - *join-text
          - *empty-strings
          - *take-off-base64
          - *add-keys
          - *take-less
          # Attributes that may pass their room become text. If that passes it, they are cut, in steps.
          - &judge-size set(cache["may not fit"], true) where cache["size"] > cache["room"]
          # So do those of thousands of values, if the body might otherwise be cut: their bound may be four times their size.
          - set(cache["may not fit"], true) where cache["values"] > 4096 and cache["size"] + cache["body size"] > cache["free"]
          - &flatten-nans flatten(attributes, resolveConflicts = true) where cache["may not fit"] == true and cache["json"] == nil
          - &make-text stringify_all(attributes) where cache["may not fit"] == true
          - &measure-text set(cache["size"], Len(Concat(Keys(attributes), "")) + Len(Concat(Values(attributes), "")) + 16 * Len(attributes)) where cache["may not fit"] == true
          - &mark set(attributes["stratum.truncated"], true) where cache["size"] > cache["room"] and Len(attributes) > 0
          - &cut-long truncate_all(attributes, 524288) where cache["size"] > cache["room"]
          - *measure-text
          - &cut-shorter truncate_all(attributes, 65536) where cache["size"] > cache["room"]
          - *measure-text
          - &cut-short truncate_all(attributes, 4096) where cache["size"] > cache["room"]
          - *measure-text
          - &keep-many limit(attributes, 4096, ["log.record.uid", "stratum.truncated"]) where cache["size"] > cache["room"]
          - *measure-text
          - &keep-few limit(attributes, 128, ["log.record.uid", "stratum.truncated"]) where cache["size"] > cache["room"]
          - *measure-text
          - &keep-none keep_keys(attributes, ["log.record.uid", "stratum.truncated"]) where cache["size"] > cache["room"]
          - *measure-text

          # Likewise the body.
          - set(cache["room"], cache["free"] - cache["size"])
          - *forget
          - set(cache["may not fit"], true) where cache["body size"] > cache["room"]
          - set(cache["body"]["value"], body) where cache["may not fit"] == true and (IsMap(body) or IsList(body)) and body.string == ""
          - flatten(cache["body"], resolveConflicts = true) where cache["body"] != nil
          - stringify_all(cache["body"]) where cache["body"] != nil
          - set(body, cache["body"]) where cache["body"] != nil
          # That fails for a map or a list.
          - set(body, Decode(body, "utf-8")) where cache["may not fit"] == true
          - set(body, body.string) where cache["may not fit"] == true
          - set(attributes["stratum.truncated"], true) where cache["may not fit"] == true and Len(body) > cache["room"]
          - set(body, Substring(body, 0, cache["room"] - 64, true)) where cache["may not fit"] == true and Len(body) > cache["room"]
    trace_statements:
      # A span's events are measured first. If they or its attributes are large, its attribute stratum.sizes tells the next two steps.
      - context: spanevent
        shared_cache: true
        statements:
          ['set(cache["events"], {"names":0, "attributes":0}) where cache["left"] == nil',
           &count-events 'set(cache["left"], Len(span.events)) where cache["left"] == nil',
           &count-down 'set(cache["left"], cache["left"] - 1)',
           *take-attributes, *forget, *write, *add-text, *find-values, *count-values, *add-values, *choose, *flatten-part,
           *count-paths, *join-text, *empty-strings, *take-off-base64, *add-keys, *take-less,
           'set(cache["events"]["names"], cache["events"]["names"] + 18 + Len(name))',
           'set(cache["events"]["attributes"], cache["events"]["attributes"] + cache["size"]) where Len(attributes) > 0',
           'set(span.attributes["stratum.sizes"], cache["events"]) where cache["left"] == 0 and (cache["events"]["names"] + cache["events"]["attributes"] > 16384 or Len(ToKeyValueString(span.attributes)) > 16384)',
           &end-count 'delete_key(cache, "left") where cache["left"] == 0']
      # Its names have room first, then its own attributes, and then those of its events.
      - context: span
        conditions:
          - attributes["stratum.sizes"] != nil
          - Len(ToKeyValueString(attributes)) + Len(name) + Len(status.message) > 16384
          - *may-have-a-nan
        statements:
          ['set(cache["events"], {"names":0, "attributes":0})',
           'set(cache["events"], attributes["stratum.sizes"]) where attributes["stratum.sizes"] != nil',
           'delete_key(attributes, "stratum.sizes")',
           'set(cache["part"], {"r":resource.attributes, "s":scope.attributes})',
           *forget, *write, *add-text, *find-values, *count-values, *add-values, *choose, *flatten-part, *count-paths,
           *join-text, *empty-strings, *take-off-base64, *add-keys, *take-less,
           # Links cannot be measured. 1 KiB is kept for each of the first 128, and 128 bytes for further ones.
           'set(cache["links"], 1024 * Len(links))',
           'set(cache["links"], 128 * Len(links) + 896 * 128) where Len(links) > 128',
           'set(cache["links"], 524288) where cache["links"] > 524288',
           # Its other fields take under 1 KiB, and events that were too small to be noted up to 16.
           'set(cache["room"], 1048576 - 1024 - cache["size"] - cache["links"] - Len(trace_state))',
           'set(cache["room"], cache["room"] - 16384) where cache["events"]["names"] == 0 and Len(events) > 0',
           'set(cache["has long names"], true) where Len(name) + Len(status.message) + cache["events"]["names"] > cache["room"]',
           'set(attributes["stratum.truncated"], true) where cache["has long names"] == true',
           'set(name, Substring(name, 0, 65536, true)) where cache["has long names"] == true and Len(name) > 65536',
           'set(status.message, Substring(status.message, 0, 65536, true)) where cache["has long names"] == true and Len(status.message) > 65536',
           'set(cache["room"], cache["room"] - Len(name) - Len(status.message))',
           # Events' names that do not fit share half of the room. Events that are too many even for that are left out.
           'set(cache["events"]["name"], cache["room"] / 2 / Len(events) - 18) where cache["events"]["names"] > cache["room"]',
           'set(cache["events"]["names"], cache["room"] / 2) where cache["events"]["name"] != nil',
           'set(dropped_events_count, dropped_events_count + Len(events)) where cache["events"]["name"] != nil and cache["events"]["name"] < 1',
           'set(events, nil) where cache["events"]["name"] != nil and cache["events"]["name"] < 1',
           'set(cache["room"], cache["room"] - cache["events"]["names"])',
           *take-attributes, *forget, *write, *add-text, *find-values, *count-values, *add-values, *choose, *flatten-part,
           *count-paths, *join-text, *empty-strings, *take-off-base64, *add-keys, *take-less, *judge-size,
           'set(cache["may not fit"], true) where cache["values"] > 4096 and cache["size"] + cache["events"]["attributes"] > cache["room"]',
           *flatten-nans, *make-text, *measure-text, *mark, *cut-long, *measure-text, *cut-shorter, *measure-text, *cut-short,
           *measure-text, *keep-many, *measure-text, *keep-few, *measure-text, *keep-none, *measure-text,
           'set(cache["events"]["room"], cache["room"] - cache["size"])',
           'set(attributes["stratum.sizes"], cache["events"]) where Len(events) > 0 and (cache["events"]["name"] != nil or (cache["events"]["attributes"] > 0 and cache["events"]["attributes"] > cache["events"]["room"]))']
      # Only for events that may not fit. Each has the room that those before it have left, and is text if that takes less.
      - context: spanevent
        shared_cache: true
        conditions: ['span.attributes["stratum.sizes"] != nil']
        statements:
          ['set(cache["room"], span.attributes["stratum.sizes"]["room"]) where cache["left"] == nil', *count-events, *count-down,
           'set(name, Substring(name, 0, span.attributes["stratum.sizes"]["name"], true)) where span.attributes["stratum.sizes"]["name"] != nil and Len(name) > span.attributes["stratum.sizes"]["name"]',
           *take-attributes, *forget, *write, *add-text, *find-values, *count-values, *add-values, *choose, *flatten-part,
           *count-paths, *join-text, *empty-strings, *take-off-base64, *add-keys, *take-less, *judge-size,
           'set(cache["may not fit"], true) where cache["json"] != nil and Len(String(attributes)) + 16 * Len(attributes) < cache["size"]',
           *flatten-nans, *make-text, *measure-text, *mark, *cut-long, *measure-text, *cut-shorter, *measure-text, *cut-short,
           *measure-text, *keep-many, *measure-text, *keep-few, *measure-text, *keep-none, *measure-text,
           'set(span.attributes["stratum.truncated"], true) where attributes["stratum.truncated"] == true',
           'clear(attributes) where cache["size"] > cache["room"]',
           'set(cache["room"], cache["room"] - cache["size"]) where Len(attributes) > 0',
           'delete_key(span.attributes, "stratum.sizes") where cache["left"] == 0', *end-count]

exporters:
  otlp_grpc:
    # With https:// the Collector uses TLS, in spite of `insecure`.
    endpoint: ${env:STRATUM_GRPC_URL:-http://127.0.0.1:4317}
    tls:
      insecure: true
    headers:
      authorization: Bearer ${env:STRATUM_KEY:-none}
      # So that neither a wrong key nor a clock that is over a day ahead has records dropped after their ack.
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
      # Splits at just over 1 MiB, which any record that Stratum takes fits. Compressed, that is less than nginx takes by
      # default. Never joins: that would put thousands of requests in flight.
      batch: {sizer: bytes, min_size: 0, max_size: 1049600}

service:
  extensions: [file_storage/synced]
  pipelines:
    logs:
      receivers: [otlp]
      processors: [transform/depth, transform/programs, transform/size]
      exporters: [otlp_grpc]
    traces:
      receivers: [otlp]
      processors: [transform/depth, transform/size]
      exporters: [otlp_grpc]

# Replaces card numbers with [card] before they reach the Collector's disk, or Stratum. It adds to collector.yaml:
#
#   deploy/collector.sh deploy/collector.yaml --config=deploy/collector-masking.yaml
#
# A card number is 16 digits that begin with 2 to 6, or 15 that begin with 34 or 37, whole or in the usual groups.
# docs/retention.md says what it misses.

processors:
  transform/cards:
    error_mode: silent
    log_statements:
      - context: resource
        statements: &attributes
          # Logs with equal uids would pass for retries of one.
          - set(cache["uid"], attributes["log.record.uid"])
          - delete_key(attributes, "log.record.uid") where cache["uid"] != nil
          - &mask replace_all_patterns(attributes, "value", "\\b(?:[2-6]\\d{3}(?:\\d{12}|(?:[ ]\\d{4}){3}|(?:-\\d{4}){3})|3[47]\\d\\d[ -]?\\d{6}[ -]?\\d{5})\\b", "[card]")
          # That reaches only strings. If one is left in a number, a list or a map, the values become their JSON.
          - stringify_all(attributes) where IsMatch(attributes, "\\b(?:[2-6]\\d{3}(?:\\d{12}|(?:[ ]\\d{4}){3}|(?:-\\d{4}){3})|3[47]\\d\\d[ -]?\\d{6}[ -]?\\d{5})\\b")
          - *mask
          - set(attributes["log.record.uid"], cache["uid"]) where cache["uid"] != nil
      - context: log
        statements: *attributes
      - context: log
        conditions:
          - IsMatch(body.string, "\\b(?:[2-6]\\d{3}(?:\\d{12}|(?:[ ]\\d{4}){3}|(?:-\\d{4}){3})|3[47]\\d\\d[ -]?\\d{6}[ -]?\\d{5})\\b")
        statements:
          - set(body, body.string)
          - replace_pattern(body, "\\b(?:[2-6]\\d{3}(?:\\d{12}|(?:[ ]\\d{4}){3}|(?:-\\d{4}){3})|3[47]\\d\\d[ -]?\\d{6}[ -]?\\d{5})\\b", "[card]")
    trace_statements:
      - {context: resource, statements: *attributes}
      - {context: span, statements: *attributes}
      - {context: spanevent, statements: *attributes}

service:
  pipelines:
    logs:
      # After the uids are given, so that batches that differ only in their card numbers still differ.
      processors: [transform/depth, transform/programs, transform/cards]
    traces:
      processors: [transform/depth, transform/cards]

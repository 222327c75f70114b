# Replaces card numbers with [card] before they reach the Collector's disk, or Stratum. It adds to collector.yaml:
#
#   deploy/collector.sh deploy/collector.yaml --config=deploy/collector-masking.yaml
#
# A card number is 16 digits that begin with 2 to 6, or 15 that begin with 34 or 37, whole or in the usual groups.
# docs/retention.md says what it misses.
#
# The Collector can replace only within the strings at the top of a map. So those are masked first. Then all other
# values become strings in a copy, which is masked too, and which replaces them only if it had a card number.

processors:
  transform/cards:
    error_mode: silent
    log_statements:
      - &attributes
        context: resource
        # Spares those with no long number, no digits in base64, and no empty value, which may stand for one with a NaN.
        conditions: ['IsMatch(ToKeyValueString(attributes), "[0-9 -]{15}|(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){4}|=(?: |$$)")']
        statements:
          - set(cache["values"], attributes)
          # Logs with equal uids would pass for retries of one.
          - delete_key(cache["values"], "log.record.uid")

          # Before the number may come any sign, an escape such as \n or %3D, or a colour. A point may not, if it makes
          # of it a fraction of up to 17 digits, as a double has. Twice, since two numbers may share the sign between them.
          - &mask replace_all_patterns(cache["values"], "value", "(?:(^|[^0-9A-Za-z.]|\\\\(?:[bfnrt]|u[[:xdigit:]]{4})|%[[:xdigit:]]{2}|\\[[0-9;]*m|(?:^|\\D|(?:[._]|(?:^|[^\\\\])[A-Za-z])\\d+|\\d{3})\\.)(?:[2-6]\\d{15}|3[47]\\d{13})|(\\d\\d\\.)[2-6]\\d{15}|(\\b|_|\\\\(?:[bfnrt]|u[[:xdigit:]]{4})|%[[:xdigit:]]{2}|\\[[0-9;]*m)(?:[2-6]\\d{3}(?:(?:[ ]\\d{4}){3}|(?:-\\d{4}){3})|3[47]\\d\\d(?:[ -]\\d{6}[ -]?|\\d{6}[ -])\\d{5}))(\\b|_)", "$$1$$2$$3[card]$$4")
          - *mask
          # A string may hold JSON, or be JSON, where what was a number needs quotes now. It is put between two marks. The
          # JSON's strings match too, so as to be passed over, and get marks with nothing between them.
          - &quote-member replace_all_patterns(cache["values"], "value", "([^\\\\]\":\\s*)(-?\\[card\\])(\\s*[,}])", "$$1\"$$2\"$$3")
          - &mark-masked replace_all_patterns(cache["values"], "value", "(\"(?:[^\"\\\\]|\\\\.)*\")|([:,[]\\s*)(-?\\[card\\](?:\\.\\d+)?)", "$$1$$2\uFDD0$$3\uFDD1") where IsMatch(ToKeyValueString(cache["values"], "\uFDD0", "\uFDD1"), "\uFDD0(?:\\[?\\{\\s*\\\\\"|\\[\\[|\\[\\\\\")")
          - &quote-numbers replace_all_patterns(cache["values"], "value", "\uFDD0([^\uFDD1]+)\uFDD1", "\"$$1\"")
          - &unmark-strings replace_all_patterns(cache["values"], "value", "\uFDD0\uFDD1", "")
          - &keep set(cache["masked"], cache["values"])

          # A list or a map with a NaN or an infinity has no JSON, and would become an empty string. So it is flattened.
          - &stringify stringify_all(cache["values"])
          - &note-json set(cache["json"], String(cache["masked"]))
          - &note-nan set(cache["has a NaN"], true) where cache["json"] == nil and ContainsValue(Values(cache["values"]), "")
          - &restore set(cache["values"], cache["masked"]) where cache["has a NaN"] == true
          - &flatten flatten(cache["values"], resolveConflicts = true) where cache["has a NaN"] == true
          - *stringify
          - &note-strings set(cache["strings"], String(cache["values"]))

          # Bytes are base64 by now. Those that may have twelve digits in a row are joined and decoded, to be searched.
          - &copy-bytes set(cache["bytes"], cache["strings"]) where IsMatch(cache["strings"], "(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){4}")
          - &join-bytes replace_pattern(cache["bytes"], "\"((?:[A-Za-z0-9+/]{4})*(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){4}(?:[A-Za-z0-9+/=]{4})*)[\\\\\"]|\"?[^\"]*", "$${1}AAAA")
          - &unpad-bytes replace_pattern(cache["bytes"], "=", "A")
          - &decode-bytes set(cache["bytes"], Decode(cache["bytes"], "base64")) where cache["bytes"] != nil
          - &add-bytes set(cache["values"]["the bytes"], cache["bytes"]) where cache["bytes"] != nil

          # Here the numbers are quoted first, so that the strings which have been masked stay as they are.
          - &mark-numbers replace_all_patterns(cache["values"], "value", "(\"(?:[^\"\\\\]|\\\\.)*\")|([:,[])(-?(?:[2-6]\\d{15}|3[47]\\d{13})(?:\\.\\d+)?)\\b", "$$1$$2\uFDD0$$3\uFDD1") where IsMatch(cache["strings"], "[:,[]-?[2-6]\\d{14}")
          - *quote-numbers
          - *unmark-strings
          - *mask
          - *mask
          - *quote-member

          # They cannot be decoded one by one, so they are replaced whole.
          - &mask-bytes replace_all_patterns(cache["values"], "value", "(^|\")(?:[A-Za-z0-9+/]{4})*(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){4}(?:[A-Za-z0-9+/=]{4})*(\"|$$)", "$$1[card]$$2") where cache["values"]["the bytes"] != cache["bytes"]
          - &drop-bytes delete_key(cache["values"], "the bytes")
          - &choose set(cache["masked"], cache["values"]) where String(cache["values"]) != cache["strings"]

          - set(cache["masked"]["log.record.uid"], attributes["log.record.uid"]) where attributes["log.record.uid"] != nil
          - set(attributes, cache["masked"])
      - {<<: *attributes, context: scope}
      - {<<: *attributes, context: log}
      - context: log
        conditions: ['body != nil and IsMatch(body.string, "[0-9 -]{15}|(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){4}|^$$")']
        statements:
          - set(cache["values"], {})
          - set(cache["values"]["body"], body)
          # That fails for all but bytes.
          - set(cache["values"]["body"], Decode(body, "utf-8")) where not IsString(body)
          - set(cache["sent"], ToKeyValueString(cache["values"]))
          - *mask
          - *mask
          - *quote-member
          - *mark-masked
          - *quote-numbers
          - *unmark-strings
          - *keep
          - *stringify
          - *note-json
          - *note-nan
          - *restore
          - *flatten
          - *stringify
          - *note-strings
          - *copy-bytes
          - *join-bytes
          - *unpad-bytes
          - *decode-bytes
          - *add-bytes
          - *mark-numbers
          - *quote-numbers
          - *unmark-strings
          - *mask
          - *mask
          - *quote-member
          - *mask-bytes
          - *drop-bytes
          - *choose
          - set(cache["has a card"], true) where ToKeyValueString(cache["masked"]) != cache["sent"]
          - set(body, cache["masked"]["body"]) where cache["has a card"] == true and cache["has a NaN"] == nil
          - replace_all_patterns(cache["masked"], "key", "^body\\.", "")
          - set(body, String(cache["masked"])) where cache["has a card"] == true and cache["has a NaN"] == true
    trace_statements:
      - *attributes
      - {<<: *attributes, context: scope}
      - {<<: *attributes, context: span}
      - {<<: *attributes, context: spanevent}

service:
  pipelines:
    logs:
      # After the uids are given, so that batches that differ only in their card numbers still differ.
      processors: [transform/depth, transform/programs, transform/cards, transform/size]
    traces:
      processors: [transform/depth, transform/cards, transform/size]

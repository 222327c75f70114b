# Replaces card numbers with [card] before they reach the Collector's disk, or Stratum. It adds to collector.yaml:
#
#   deploy/collector.sh deploy/collector.yaml --config=deploy/collector-masking.yaml
#
# A card number has 13 to 19 digits, whole or in the usual groups, an issuer's first digits, and a right check digit.
# It is only for what must not leave its host: nodes mask more, and better (docs/masking.md).
# docs/collector.md says what it misses.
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
        conditions: ['IsMatch(ToKeyValueString(attributes), "[2-6][0-9 -]{12}|(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){3}|=(?: |$$)")']
        statements:
          - set(cache["values"], attributes)
          # Logs with equal uids would pass for retries of one.
          - delete_key(cache["values"], "log.record.uid")

          # A magnetic stripe's tracks also have the holder's name and the expiry.
          - &mask-tracks replace_all_patterns(cache["values"], "value", "%?B[2-6]\\d{12,18}\\^[^^\"]{0,40}\\^[0-9A-Za-z^]*\\??|(?:;|\\b)[2-6]\\d{12,18}[=D]\\d\\d(?:0[1-9]|1[0-2])\\d{3,}F?\\??", "[card]")
          # Each number of a card's shape gets a copy, between marks that no text has: <number|number>. Before it may come any
          # sign, an escape such as \n or %3D, or a colour. A point may not, if it makes of it a fraction of up to 17 digits,
          # as a double has. Twice, since two numbers may share the sign between them.
          - &find replace_all_patterns(cache["values"], "value", "(?:(^|[^0-9A-Za-z.\uFDD2\uFDD3]|\\\\(?:[bfnrt]|u[[:xdigit:]]{4})|%[[:xdigit:]]{2}|\\[[0-9;]*m|(?:^|\\D|(?:[._]|(?:^|[^\\\\])[A-Za-z])\\d+|\\d{5})\\.)(2[2-7]\\d{14,17}|[3-6]\\d{12,18})|(\\d{3}\\.)([3-6]\\d{14})|(\\d\\d\\.)((?:2[2-7]|[3-6]\\d)\\d{14,17})|(^|[^0-9A-Za-z\uFDD2\uFDD3]|\\\\(?:[bfnrt]|u[[:xdigit:]]{4})|%[[:xdigit:]]{2}|\\[[0-9;]*m)((?:2[2-7]|[3-6]\\d)\\d\\d(?:(?:[ ]\\d{4}){2}[ ]\\d{1,4}|(?:-\\d{4}){2}-\\d{1,4})|3\\d{3}(?:[ -]\\d{6}[ -]?|\\d{6}[ -])\\d{4,5}))(\\b|_)", "$$1$$3$$5$$7\uFDD2$$2$$4$$6$$8\uFDD3$$2$$4$$6$$8\uFDD4$$9")
          - *find
          # No function checks a match by Luhn's formula, so patterns do. Each digit of the copy gets a mark that says whether
          # it counts double, and is then repeated, with its mark, as often as it counts. A sum of tens leaves twenties.
          - &alternate replace_all_patterns(cache["values"], "value", "\uFDD3(?:(?:(?:(?:(?:(?:(\\d)[ -]?)?(\\d)[ -]?)?(\\d)[ -]?)?(\\d)[ -]?)?(\\d)[ -]?)?(\\d)[ -]?)?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?(\\d)[ -]?\uFDD4", "\uFDD3\uFDD5$${1}\uFDD6$${2}\uFDD5$${3}\uFDD6$${4}\uFDD5$${5}\uFDD6$${6}\uFDD5$${7}\uFDD6$${8}\uFDD5$${9}\uFDD6$${10}\uFDD5$${11}\uFDD6$${12}\uFDD5$${13}\uFDD6$${14}\uFDD5$${15}\uFDD6$${16}\uFDD5$${17}\uFDD6$${18}\uFDD5$${19}\uFDD4")
          - &weigh replace_all_patterns(cache["values"], "value", "(\uFDD51|\uFDD65)|(\uFDD52|\uFDD61)|(\uFDD53|\uFDD66)|(\uFDD54|\uFDD62)|(\uFDD55|\uFDD67)|(\uFDD56|\uFDD63)|(\uFDD57|\uFDD68)|(\uFDD58|\uFDD64)|(\uFDD59|\uFDD69)|[\uFDD5\uFDD6]0?", "$$1$$2$$2$$3$$3$$3$$4$$4$$4$$4$$5$$5$$5$$5$$5$$6$$6$$6$$6$$6$$6$$7$$7$$7$$7$$7$$7$$7$$8$$8$$8$$8$$8$$8$$8$$8$$9$$9$$9$$9$$9$$9$$9$$9$$9")
          # Four groups before a fifth may be only a part of the number, so those need no check digit.
          - &mask replace_all_patterns(cache["values"], "value", "\uFDD2[^\uFDD3]*\uFDD3(?:[^\uFDD4]{20})*\uFDD4|\uFDD2\\d{4}(?:[ -]\\d{4}){3}\uFDD3[^\uFDD4]*\uFDD4([ -]\\d)", "[card]$$1")
          - &spare replace_all_patterns(cache["values"], "value", "\uFDD2([^\uFDD3]*)\uFDD3[^\uFDD4]*\uFDD4", "$$1")
          # A string may hold JSON, or be JSON, where what was a number needs quotes now. It is put between two marks. The
          # JSON's strings match too, so as to be passed over, and get marks with nothing between them.
          - &quote-member replace_all_patterns(cache["values"], "value", "([^\\\\]\":\\s*)(-?\\[card\\])(\\s*[,}])", "$$1\"$$2\"$$3")
          - &mark-masked replace_all_patterns(cache["values"], "value", "(\"(?:[^\"\\\\]|\\\\.)*\")|([:,[]\\s*)(-?\\[card\\](?:\\.\\d+)?)", "$$1$$2\uFDD0$$3\uFDD1") where IsMatch(ToKeyValueString(cache["values"], "\uFDD0", "\uFDD1"), "\uFDD0(?:\\[?\\{\\s*\\\\\"|\\[\\[|\\[\\\\\")")
          - &quote-numbers replace_all_patterns(cache["values"], "value", "\uFDD0(-?\\[card\\][^\uFDD1]*)\uFDD1", "\"$$1\"")
          - &unmark replace_all_patterns(cache["values"], "value", "\uFDD0([^\uFDD1]*)\uFDD1", "$$1")
          - &keep set(cache["masked"], cache["values"])

          # A list or a map with a NaN or an infinity has no JSON, and would become an empty string. So it is flattened.
          - &stringify stringify_all(cache["values"])
          - &note-json set(cache["json"], String(cache["masked"]))
          - &note-nan set(cache["has a NaN"], true) where cache["json"] == nil and ContainsValue(Values(cache["values"]), "")
          - &restore set(cache["values"], cache["masked"]) where cache["has a NaN"] == true
          - &flatten flatten(cache["values"], resolveConflicts = true) where cache["has a NaN"] == true
          - *stringify
          - &note-strings set(cache["strings"], String(cache["values"]))

          # Bytes are base64 by now. Those that may have nine digits in a row are joined and decoded, to be searched.
          - &copy-bytes set(cache["bytes"], cache["strings"]) where IsMatch(cache["strings"], "(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){3}")
          - &join-bytes replace_pattern(cache["bytes"], "\"((?:[A-Za-z0-9+/]{4})*(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){3}(?:[A-Za-z0-9+/=]{4})*)[\\\\\"]|\"?[^\"]*", "$${1}AAAA")
          - &unpad-bytes replace_pattern(cache["bytes"], "=", "A")
          - &decode-bytes set(cache["bytes"], Decode(cache["bytes"], "base64")) where cache["bytes"] != nil
          - &add-bytes set(cache["values"]["the bytes"], cache["bytes"]) where cache["bytes"] != nil

          # Here the numbers are marked first, so that the strings which have been masked stay as they are.
          - &mark-numbers replace_all_patterns(cache["values"], "value", "(\"(?:[^\"\\\\]|\\\\.)*\")|([:,[])(-?[2-6]\\d{12,18}(?:\\.\\d+)?)\\b", "$$1$$2\uFDD0$$3\uFDD1") where IsMatch(cache["strings"], "[:,[]-?[2-6]\\d{12}")
          - *mask-tracks
          - *find
          - *find
          - *alternate
          - *weigh
          - *mask
          - *spare
          - *quote-numbers
          - *unmark
          - *quote-member

          # They cannot be decoded one by one, so they are replaced whole.
          - &mask-bytes replace_all_patterns(cache["values"], "value", "(^|\")(?:[A-Za-z0-9+/]{4})*(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){3}(?:[A-Za-z0-9+/=]{4})*(\"|$$)", "$$1[card]$$2") where cache["values"]["the bytes"] != cache["bytes"]
          - &drop-bytes delete_key(cache["values"], "the bytes")
          - &choose set(cache["masked"], cache["values"]) where String(cache["values"]) != cache["strings"]

          - set(cache["masked"]["log.record.uid"], attributes["log.record.uid"]) where attributes["log.record.uid"] != nil
          - set(attributes, cache["masked"])
      - {<<: *attributes, context: scope}
      - {<<: *attributes, context: log}
      - context: log
        conditions: ['body != nil and IsMatch(body.string, "[2-6][0-9 -]{12}|(?:[ILMNO][CDSTijyz][AEIMQUYcgk0][gtw-z0-5]){3}|^$$")']
        statements:
          - set(cache["values"], {})
          - set(cache["values"]["body"], body)
          # That fails for all but bytes.
          - set(cache["values"]["body"], Decode(body, "utf-8")) where not IsString(body)
          - set(cache["sent"], ToKeyValueString(cache["values"]))
          - *mask-tracks
          - *find
          - *find
          - *alternate
          - *weigh
          - *mask
          - *spare
          - *quote-member
          - *mark-masked
          - *quote-numbers
          - *unmark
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
          - *mask-tracks
          - *find
          - *find
          - *alternate
          - *weigh
          - *mask
          - *spare
          - *quote-numbers
          - *unmark
          - *quote-member
          - *mask-bytes
          - *drop-bytes
          - *choose
          - set(cache["has a card"], true) where ToKeyValueString(cache["masked"]) != cache["sent"]
          - set(body, cache["masked"]["body"]) where cache["has a card"] == true and cache["has a NaN"] == nil
          - replace_all_patterns(cache["masked"], "key", "^body\\.", "")
          - set(body, String(cache["masked"])) where cache["has a card"] == true and cache["has a NaN"] == true
      - context: log
        conditions: ['IsMatch(event_name, "[2-6][0-9 -]{12}")']
        statements:
          ['set(cache["values"], {"event_name":event_name})',
           *mask-tracks, *find, *find, *alternate, *weigh, *mask, *spare,
           'set(event_name, cache["values"]["event_name"])']
    trace_statements:
      - *attributes
      - {<<: *attributes, context: scope}
      - {<<: *attributes, context: span}
      - {<<: *attributes, context: spanevent}
      - context: span
        conditions: ['IsMatch(name, "[2-6][0-9 -]{12}") or IsMatch(status.message, "[2-6][0-9 -]{12}")']
        statements:
          ['set(cache["values"], {"name":name, "status.message":status.message})',
           *mask-tracks, *find, *find, *alternate, *weigh, *mask, *spare,
           'set(name, cache["values"]["name"])', 'set(status.message, cache["values"]["status.message"])']
      - context: spanevent
        conditions: ['IsMatch(name, "[2-6][0-9 -]{12}")']
        statements:
          ['set(cache["values"], {"name":name})',
           *mask-tracks, *find, *find, *alternate, *weigh, *mask, *spare,
           'set(name, cache["values"]["name"])']

service:
  pipelines:
    logs:
      # After the uids are given, so that batches that differ only in their card numbers still differ.
      processors: [transform/depth, transform/programs, transform/cards, transform/strings]
    traces:
      processors: [transform/depth, transform/cards, transform/strings]

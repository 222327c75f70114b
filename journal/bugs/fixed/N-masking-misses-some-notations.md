# KN129: Masking missed three notations

- **State:** fixed
- **Test:** `removal::masking::neither_does_a_later_line_or_a_log_s_id`, and four in `stratum-mask`

## How it showed
[An independent test](../../testing-masking.md) found them on all six inputs.

| setting | sent | cause |
|---|---|---|
| the key `cvv` | `"cvv":`, with its value on the next line | Only spaces and tabs could come before a value, so that a key without one would not take the next line's first word |
| the key `password` | `userpassword=x` | A key had to begin a word, so that `pin` would not mask `spin` |
| cards | `trace_id=4111111111111111`, or the same as a `span_id` | The parser had read the digits as an id, and the columns of ids were not masked |

Each was a rule against false alarms. A false alarm is seen at once, and a leak is not.

## Fix
**Later lines.** Any white space may come before a value, and a value that begins below its key takes the lines that are indented further. A file's lines are logs of their own, so a request's scanner remembers a value that the last body left open. It then masks whole bodies while they are indented further, and the next one in any case after JSON's `"cvv":`.
To carry an open bracket or quote to its end was considered. One truncated line would then have masked the rest of its request. No state is kept between requests, since they may go to different nodes: that is [a stated limit](../../../docs/masking.md#limits).

**Longer words.** The rule was deleted. Sparing words with only one further letter would keep `spin` and `span`, but leak `mpin`, `icvv` and `totp`.

**Ids.** A log loses an id that was spelt in a text and is gone from it, in hexadecimal or in Datadog's decimal. That is not enough: a parser takes an id out of a line of JSON, and `stratum ingest` sends it as if a tracer had stated it. So a log also loses any id whose digits are a card.
Patterns are not run over ids, since `\d{9}` would match about one trace id in eight (computed). Spans keep theirs, without which they are no spans. Identities come from what was sent, and are unchanged.

## What the first fix missed
[A second test](../../testing-upgrade.md#masking-after-kn128-and-kn129) found three faults in the handling of later lines.

| sent | what happened | now |
|---|---|---|
| A key's line that a mute or a retention rule rejects, and then its value | The value was stored in the clear, since only accepted logs were scanned | Rejected logs are scanned too |
| One service's truncated `{"cvv":`, and then another's log | That log's body became `***`, and the true value stayed in the clear if it came after | Each service has its own open value |
| `cvv:`, and then `- 123` with no more indentation, as most writers of YAML have it | The items stayed | A dash counts as half a level, so the siblings of `- cvv:` are still spared |

Keeping the open value by resource would spare a second pod of one service too. It was not chosen, since a shipper may give the lines of one file different labels. The tests of all three failed before the fix.

## Cost
With `cards`, a log loses a random id of 64 bits about once in 50,000, and a decimal one of Datadog's about once in 30 (both computed). The key `pan` now masks `span.kind` too.

## Checks
All five tests failed before the fix.

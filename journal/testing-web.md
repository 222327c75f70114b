# An independent test of access, equal times and the web UI

Real nodes on the stand-in for S3, real clients, and Chromium. The promises were taken from access.md, search.md, inputs.md and web-ui.md.

## Found and fixed

| what was seen | cause |
|---|---|
| A key that one of four nodes lacked got 97 401s in 1,900 exports, while leaders were killed and paused. An OTLP client drops each such batch | A node that was starting or had no leader took "cannot ask" for "no". With that mended there were 42: a new leader lists only the nodes that have found it. A peer's word now lasts 30 s, and the same run had none |
| Of six keys that were made and used one after another, five got a 401 | The node's own file was read in the poll, which is shared for a second. Peers also told only of the keys that they had loaded |
| `\| sort time`, and so the web UI's Oldest, put `COMMIT` before `BEGIN` | Equal times followed the request's `order`, and not the step |
| The slow-query log had `?_654_321` for `987_654_321` | It was masked by another grammar than the one that reads SQL |
| A service that crashed every minute ranked after its caller | Only its last fatal line was judged |

## Open

- [Lines of one time interleave across requests](bugs/N-equal-times-of-lines-interleave.md), and [a fast crash loop ranks after its callers](bugs/fixed/N-a-fast-crash-loop-ranks-after-its-callers.md).
- A key can still get a 401 from a node that lacks it, if that node first asks about it in a new leader's first second. Ending that needs the leader to say whether its list is complete. This is from reading.
- A key that has gained `write` on a peer gets a 403 where the change has not arrived.
- SQL cannot name the order of arrival. So the statement that a search shows orders equal times otherwise, and its `LIMIT` may pick other rows among them.
- Within a request, logs without an observed time come before those of the same time that have one.

## What held

- **Access.** Every route of the OpenAPI description against nine kinds of credential, Basic and ApiKey among them. `revoked`. A deleted and an invalid file: served at 57 s, refused and not ready at 64 s, and back within 3 s, with the syslog that was sent meanwhile.
  Six proxy headers on both ports. `--no-tls`. The modes of a backup, a restored and a recovered store. Sixteen queries with values in every kind of literal, on the routes of SQL, search and Jaeger.
- **Equal times.** Requests to two nodes, mixed levels, services and scopes, 70,000 logs in one request, 3,200 across pages of 333 to 1,001, tails, `stratum search`, the bulk API, Loki's push and syslog.
  All but syslog again after retries and merges, a restore, and a recovery. Six senders of one time through kills and pauses: each log once, and in order.
- **The web UI.** A typed week with rows a millisecond to each side of its ends. Links from Live with clocks 5 s, 2 minutes and 2 hours fast. A held range through tabs, views, Back, Live and a reload. Unsent text with eight more controls.
  Both filters of 32 properties, with odd keys and a scope's attributes. CSV of 2,500 rows, groups and patterns. Jobs that fail every five minutes are no suspects, and hide no incident.

Not tried: Flight SQL's scopes with a real client, keys over TLS, nodes whose clocks differ, and a real shipper against a missing key.

## The changed tests

- `noise_is_no_suspect` is weaker in one case, on purpose: a burst that has one twin in the baseline is now a suspect. So is an hourly job's minute of errors, where only four hours are stored. The new cases are sound.
- `causes.rs` is as strict. The baseline's size follows its new default, and dependencies are checked both exactly and as an estimate.
- Of the two deleted browser tests, one was of nodes too old to join. The other asserted that typed times are rounded, and `times.test.ts` asserts the opposite.

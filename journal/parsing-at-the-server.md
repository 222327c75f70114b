# Parsing at the server, without touching identity

**The problem.** Logs from Kubernetes arrived with no service, level or fields, so "errors by service" found nothing, and shippers for Elasticsearch and Loki got a 404.
The parser lived in the command. Moving it to the server is easy. The hard part is that a parser changes with every release, and two tries of one request may meet two parsers.
If an id depends on the parser, an upgrade doubles whatever is in flight. Rows matter as much as ids: a recovery that has lost ids already finds retries by their rows, and the plan is to do that for all old retries.

Bytes that are text had the same shape. They were stored as base64, so no word found them, and storing them as text changes the row that an earlier release made of the same record.

## OTLP: a row that remembers what was sent

| option | |
|---|---|
| Parse first, and hash the result | Doubles retries at every change of the parser |
| Hash first, and store only the parsed row | Ids are safe, rows are not. Every parsed log would need a lasting id, at 38 bytes each, and those are most of a Kubernetes cluster's |
| A hash of the sent record in each row | 8 bytes or more a row that do not compress, beside a log's 32 |
| A reserved attribute that lists what was added | It shows in every query and every list of fields |
| New letters in the signature, such as `u` for bytes as text | 9246220c fails on a letter that it does not know, so this would wait for the feature level, and a store that is not upgraded would keep the bug |
| **A mark after the signatures in `_types`** | **Chosen.** Old readers stop before it, as they do before a delivery. It is the same for all rows of a log statement, so it should compress as signatures do; that was not measured |

`Likeness` rebuilds a marked row with nothing added, and writes that. So the bytes equal those of 9246220c's row for the same record (`a_row_is_like_that_of_any_parser_and_of_none`), and a trace still comes back with its bytes as bytes.
The price is one small builder for each marked row that is compared. Today only recoveries and their aftermath compare rows. Whoever puts that on the write path should write the as-sent bytes directly.

An OTLP log is read alone. The layout learner would find more levels, such as the `ERROR` of `04:00:00 shop ERROR`, but a block of one line is always its own majority, which makes `got ERROR from the bank` an error.
And a log's level would depend on how a Collector cut its batches.

Decoding may take 10 s of processor time, and then the request gets a 413, which clients drop. Parsing must not turn a request that was taken into one that is not, so it stops after 200,000 logs.

## The other routes: the row is the parser's

There the body is a document's message, and the service and the time may be parsed, so the row cannot give back what was sent. `Intake::push_rewritten_log` takes the identity apart from the row. **Those blocks must keep lasting ids.**

| what was sent | identity |
|---|---|
| an `_id` | a name: a hash of the index, the id and the document. The id alone would drop a second document, which Elasticsearch would have kept in place of the first |
| an `Idempotency-Key`, with lines or documents | a name for each line: a hash of the body, and its number |
| stated times | the block's id, over the raw lines, but only if a match is certain |
| nothing | none |

A first design for keys gave only the request an id, with its lines as "stamped on arrival", so that no parsed time entered it. But a receipt covers every stamped row.
Lines that were refused as too old, and sent again under the same key after the retention was raised, would have been acknowledged and not stored. Names cost an id a line, as files do, and have no such case.

OTLP leaves out a match on weak evidence and says so in `partial_success`. Loki's and Elasticsearch's replies cannot say that, so there it would be a silent loss. These routes therefore give no ids to blocks of milliseconds, or to pairs.
winston-loki's lost replies are doubled for it.

## Smaller choices

- **A 429 on the bulk API, a 503 elsewhere.** The Collector's exporter drops on a 503, and Promtail can be told to drop on a 429. rsyslog dropped all 20 lines on a 429 in Elasticsearch's JSON, against a mock. With a body of plain text it retried, and sent 68 copies of the 20, since each try adds the batch to its buffer again. So such refusals are plain text, and equal documents with one `_id` count once within a request too.
- **Basic auth only where `write` is the one scope.** With keys no origin is checked, because browsers never add a bearer token. They do add a cached password. rsyslog sends its password only after a `Basic` challenge, so write routes must give one.
- **CRI's prefix stays in the body.** Without it a line reads better, but "plain text is stored whole" is released behaviour.
- **A stack trace stays one log a line.** To join them would make a record's extent depend on a guess, and so its uid.
- **`service=bank` in text stays an attribute.** It names the callee as often as the writer.
- **Ambiguous dates take a flag.** I tried on paper to choose the one order that the node would accept. `01/12/2026` from an old file through a pipe is then misread in silence.

## Accuracy and speed

Against Filebeat's expected values for its 20 modules' samples, taking either UTC or -02:00 for a time without a zone:

| | times, of 2,265 | levels, of 1,315 |
|---|--:|--:|
| before | 87.7% | 87.7% |
| with osquery's names, PostgreSQL's CSV, Redis's `-` and Santa's letter | 99.2% | 97.0% |

Those four were added after looking at these misses, so the second row is no estimate for unseen logs. What remains is MySQL's slow log, whose time follows its first line; `EST` in July, which Filebeat reads as EDT; and PostgreSQL's `DETAIL` and `HINT`, which Filebeat calls levels.

One core of a busy machine, at `opt-level` 2, in single runs: 260,000 to 320,000 lines a second of Kafka's log, 109,000 of an access log (138,000 before it gave fields), 98,000 of syslog, 30,000 of osquery's JSON and 5,000 of nginx's large status objects.
The aim of 300,000 is met only by plain text without fields. Nothing has been profiled. `Flat::get` scans all members for each of some 150 names, and every field is tried against 34 forms of time.

## Syslog

With no ack there is nobody to retry, so the node does: each read becomes a write under a random key, tried until it is stored, and nothing more is read meanwhile. That reuses admission, limits and ids, and makes a failed commit's retry exact.
It costs a lasting id for each message, and one write in flight for each connection. Neither its rate nor its CPU has been measured.

Messages have no keys. A flag for a tenant would have bypassed the keys file, with its limits and its revocation, so the flag names a key. A time that the store would refuse gives way to the time of arrival, since a rejection that nobody hears is a loss.

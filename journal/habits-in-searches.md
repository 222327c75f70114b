# What people type from habit

Testers who used the search as they would use Loki, Tempo or a shell got answers that looked right and were not. Each section is one decision. The tests are in `e2e/search_habits.rs`.

## LogQL and TraceQL (VB1)

Any text is a valid search, since people paste lines. So `{ status = error }` looked for braces, and gave 24 spans of 117.

The parser now refuses a stream selector, a line filter or a matcher wherever a term starts, and a spanset at the start of the text. A log's line may have those shapes too. That needed no new mechanism: a text that is no valid search is already looked for as a whole line, and its error is reported only if no row has it. A stored rule no longer parses, which the alerts already report as a failure.

- **Translating** was turned down. `|=` finds substrings, labels may be attributes or parsed keys, and a near translation is another wrong answer. The message has examples instead.
- **Refusing every `{name=`** was turned down: Java prints maps as `{a=1, b=2}`, and saved searches for those would have failed. A value without quotes counts only in the first term, and only if no comma follows it.

All 335 queries and rules of a sample of public repositories are refused.

## Equal numbers (VA6)

A line keeps `200.0`, and OTLP's float is stored as `200`. Equality compared texts, so `code != 200` counted successes.

| option | |
|---|---|
| Compare numbers for every `:` | `version:1.10` would find `1.1`. And by reading, a test of a number has no term in summaries and no key in the index, so the commonest filter of all would read segments or rows |
| Add a regular expression for `200.0+` | The same cost |
| Normalise as records are stored | It mends no stored row, and changes what was sent |
| **Two texts after a colon, numbers after a spaced `=`** | Chosen. `200` and `200.0` are what languages print by default, and each is a term. The manual already said that `code = 200` compares, as `code >= 200` does |

Such a test now takes four terms of a summary and not two, so a plan may have 16 terms and not 8. What that costs was not timed.

`code:200` still misses `200.00`. If it then finds nothing, a hint offers `code = 200`.

## Ids (VA5, VA7)

A word of 13 to 32 hexadecimal digits, or a `traceparent`, is padded and tried as a trace's id, in quotes and after `*:` too. Logs are searched for it with and without its zeros. Each is one more key in the index.

A span's id was not added to the bare word. No index has it, so every request id of 16 digits would read a column of the whole range, where it now reads a few row groups. `*:` reads every row anyway, and has it. A hint tries each hexadecimal run of a word, which also covers B3, Jaeger's header, X-Ray and UUIDs without a rule for each.

## A star and quotes (VA8)

`"GET /health"*` had no useful meaning, and is now a wildcard. `"GET /health*"` has two, since routes and statements have stars. It stays literal. Negated, it joins the values that the rows can show to be a mistake ([two-readings.md](two-readings.md)). A request's `filters` are exempt, or a click on `GET /*` would fail once that route had left the range.

## An attribute named as a column (VA9)

A hint offers `attributes.host`. Testing both places was turned down, since `service:` would no longer rule out any file. So was refusing `-service:x` where only an attribute has that value: it costs a scan on a very common term, and a rule would fail whenever the service was silent.

## A time in the search (VA10)

The default hour applied beside `time>…`. A default now applies only where nothing was said: a search that compares a time, or needs a trace's id, starts as early as its predicate allows. A start that was given still applies, and the answer has `starts_late`.

## Partial pages (VD1)

A cursor counts the rows of one time that were given. After a page that lacked a file, the next one counted among more rows, repeated one, and said that it was whole.

Giving no cursor was simplest, but then nobody could page around a file that is lost for good. So a partial page ends before its last time, and its cursor has no count. It ends in `p`, which marks every later page. Cursors of whole pages are as they were. A sorted page has only a count to go by, and gets no cursor.

## MCP's trace (VA11)

The excerpt kept the start of the waterfall. It now takes spans by priority until it is full, each with its ancestors: the first failure of each operation, each other message, the other failures, and the slowest. Taking all failures first would let a loop of retries crowd out the last step.

## "Find the cause" from an alert's link (VB3)

The page chose the highest run of errors on its histogram, 7 s within an incident that filled the chart. The server then compared those with a baseline that had the rest of the incident. It already finds the stretch in any range that contains one, so the cure is for the page to send the whole range. Having the server widen a selection that names nobody would be one more guess.

## Two leads

- `fields attributes | sort attributes` sorted by a field of that name, which no row had. `sort` now goes by what `fields` shows.
- The sweep of random statements had twice died of a segmentation fault on seed 31907. It did so again against release 0.3, with Python's fault handler on. The fault is within DuckDB's `execute`, which works out the reference in the script's own process, and all three nodes lived on.

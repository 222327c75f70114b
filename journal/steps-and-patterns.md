# Steps, patterns and relations within one scan

## The problem

Anything beyond a filter needed SQL: a count by host, a number inside a message, the traces with a slow call. And a page of 300 errors
does not say that they are four messages.

## Steps are folded, not run

| option | |
|---|---|
| Compile each step to a nested `SELECT` | Any order of steps works. But a parsed field is then worked out above the scan, so every body travels to one node, and a search becomes SQL that must be sandboxed |
| An operator for each step | A second engine |
| **Fold them into one `ScanRequest`** | `parse` names a scalar, `where` joins the predicate, `stats` is the output. Pruning, rollups and fan-out apply unchanged |

Folding needs one more scalar, `Extract`. Its price is that a few orders are refused with a message: a second `stats`, and a filter or a
sort after a `limit` on rows. The options were not timed against each other.

## A pattern must be a predicate

A click on a pattern has to show exactly the rows that were counted. Drain and its kind cannot promise that: a line's group depends on the
lines before it. So masking is a function of one message, which a scan can group by and test, and only merging looks at the whole result.

- On 16 labelled systems, masking tokens had a grouping accuracy of 0.65, masking whole words 0.80, and that followed by merging where one
  position has three values 0.84. This is the last, with changes that were **not measured** on labels: words also end at quotes, commas and
  `=` (else a line of compact JSON is one word); values in a row share a slot; a masked value counts as two of the three; keys and a stack's
  frames never merge; a pattern keeps two fixed words.
- Merged patterns overlap, in 10 of those 16 systems. Each text goes to the pattern that matches most, and the others' searches exclude it.
  Refusing to merge on any overlap is simpler, but one shared text would then leave a hundred users as a hundred patterns.
- A regular expression on the raw body could stand for a pattern, with no new scalar. It is unreadable in the search box, and cannot say
  "long words are values" within the size allowed for one.

The scan reads every matching body. Counts by template, kept at write time, would answer most of it without.

## Relations become lists of ids

`in_trace:` is a semi-join, and a scan has none. The node first finds the traces, from whichever side has at most 20,000 rows, and the search
then tests ids. Every route gets relations that way, including `stats` and patterns. Where both sides are large the list is capped at
250,000. Going through the range piece by piece would lift that, once answers can be progressive.

## Pasted text

`shard=3` was read as a field, and found nothing in a body. Looking in both for every `name:value` would make each field test read bodies.
So only the two shapes that logs are full of look in both: `name=value`, and `host:port`. For the rest, `/hints` tries the quoted form
when a search is empty. Hints are a route of their own, so that a script's or an alert's empty search costs no more than before.

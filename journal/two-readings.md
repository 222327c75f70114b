# When only the rows can tell what a search means

Three wrong answers had one shape: a text with two readings, one of them taken in silence.

## `-code:500,503`

As one value it excludes nothing, and an answer that is too large gets no hints. But `-tags:a,b` may mean just that value, and did work.

| option | |
|---|---|
| Read it as a list | `tags:a,b` would no longer mean "exactly that value" |
| Refuse every comma outside quotes | Breaks searches that were right, and pasted lines |
| Guess from the name or the digits | One more heuristic |
| **Ask the rows** | Refused only if no row has the whole value *and* some row has an item. That is just when the two readings differ, and the literal one does nothing |

It costs one or two scans for a first row, and only for such a term. The same search can be refused for one range and not for another; the refusal says to quote the value, which settles it for good.
Services and hosts are refused without asking, as is anything in brackets. A term that is not negated finds nothing, and gets a hint.
A range such as `-code:500-599` is judged likewise, and after `stats` the groups stand in for the rows.

## `sum(took)`, where `took` is `1.5s`

`took>1s` matched such values, but measures skipped them without a word. A bare number and a duration cannot be added unless the key names a unit.

The first scan also counts each measured field's values, numbers and durations. If durations are at least half, a second scan measures them in nanoseconds, as a span's are.
Always preferring one kind lets one stray `0` or `5s` among a million decide the answer. Whichever loses is reported in `skipped`.

At first the counts were those of the groups that the scan returned, so `| sort -count | limit 1` could turn a sum from one kind to the other. Keeping every group would have ended that,
and with it the top ten of over 100,000 groups. Instead, a scan that fills its limit is followed by one without groups, for the counts alone. A key that names a unit needs none.

The three counts made `| parse json | stats avg(x)` parse each line four times. A row group now keeps what it has parsed until its rows next change, so it is parsed once, where a `sum` used to take three.
Whether `where p99>1s` is a mistake is now known only after the scan, and it is still a 400.

## `| parse json | where level:error`

The line's own key now hides the column. With an `OR` of the two, as attributes have, a line that says `error` and was stored as INFO would match `level:info` too.
My first rule, "what was parsed always wins", would have broken pino's `"level":50`, which the loader stores as ERROR. So a text that spells no level leaves the stored one.

## Ratios, which have one reading

`count_if(FILTER)` could have been one more measure of the scan, with the filter as its argument. Summaries judge words and durations only in a *predicate*, so `count_if(timeout)` would have read every row.
Each condition is therefore a scan of its own, which is exactly the plain count of a narrower search, and the groups are joined in memory. Arithmetic follows there.
The price is that `sort -count | limit` is no longer left to the scan, and that a preview has no conditional counts. `count(level:error)` stays refused, as is documented.

# N: SQL misreads some quoted values, and refuses everyday ones

- **State:** fixed
- **Test:** `sql::scripts::quoted_values`, `sql::scripts::clauses`, `sql::scripts::time_without_colons`

## How it showed
| | gave | PostgreSQL 15 gives | now |
|---|---|---|---|
| `TIMESTAMPTZ '2027-07-01 12:00:00 CET'` | 10:00 UTC | 11:00 UTC | the same |
| `INTERVAL '1.5' HOUR` | 90 minutes | an hour | refused by name |
| `coalesce(time, '2026-08-01')`; `coalesce`, `greatest`, `least` or `CASE` of a difference of times and `'1 hour'` | a 400 | an answer | the same |
| `FETCH FIRST 5 ROWS ONLY` | a 400 | an answer | the same |
| `percentile_disc` | a 400 that suggests only `percentile_cont` | an answer | refused with an exact way round |

## Cause
Arrow looks `CET`, `EET`, `MET` and `WET` up in the database of regions, where they have a summer time. To PostgreSQL, and to our `AT TIME ZONE`, an abbreviation is one offset.
DataFusion takes an interval's field for its unit and not also for its precision, has no common type for a text and a time in `coalesce`, and does not plan `FETCH`.

## Fix
An abbreviation that ends a timestamp's text, be it a literal or stored, is replaced by its offset before Arrow reads it, so `PST` and the like are now read too.
`dialect/quoted_arguments.rs` gives a text the type of the other arguments. `FETCH` becomes `LIMIT`.
Whoever writes `INTERVAL '1.5' HOUR` hardly means an hour, so it is refused with what to write instead.

## Cost
Statements with such an interval, which were answered otherwise than by PostgreSQL, get a 400. `nullif` of an interval or a boolean and a quoted literal still needs a cast.

## Review
The first fix refused two things that 646a48f answered rightly: a time in the region `EST5EDT`, whose end it took for an abbreviation, and `CAST(trace_id AS CHAR(8))`. Both are answered again, and [`CHAR`'s padding](../N-char-is-not-padded.md) is left open.
A second engineer then put 35 statements to 646a48f and to this build. None that was answered is now refused, and only those with `CET` changed their answer.
`coalesce` of a text column and a time, which PostgreSQL refuses, now reads the text as a time, and fails if it is none.

Another engineer checked the repair for `EST5EDT`. `CET` is one offset after a fraction, without seconds and in lower case, and `PST8PDT`, `Europe/Paris` and `Etc/UTC` stay regions. That review found the case which is still open.

After a time without colons, as in `'2027-07-01 120000 CET'`, the abbreviation was still taken for a region. `with_offset` now tests all that follows the date. `time_without_colons` was seen to fail before that. It failed after it too, since Arrow needs a space between such a time and its offset. A further engineer compared 780 spellings of a time and its zone with PostgreSQL as literals, and a third of them as values and as dates. No answer differed.
231 of the 780 get a 400 though PostgreSQL reads them, such as `120000+02` and `12:00:00 Z`, which e3ae1b8 refused too.

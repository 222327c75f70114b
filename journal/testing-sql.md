# An independent test of SQL's sums and of Jaeger's API

Real nodes, a real PostgreSQL, ADBC for Flight SQL, and query strings taken from the sources of Jaeger's UI (2025 to 2.23) and of Grafana's data source. Neither UI was run.

## Found and fixed
| | |
|---|---|
| A stale trace of version 3 had an attribute that nobody sent | It has only the header now. [Why](jaeger-limits.md#estimates-and-stale-answers) |
| Jaeger's UI up to 2.18 sends its page's address as the search, so `view=ddg` and `spanLinks` were a 400 | They are ignored again, with the graph's other state |
| Our UI and `stratum trace` showed `unknown_service` for a service that Kubernetes names | They apply the column's rule |
| A sum dropped its fraction beside a NULL or an `INT` in a `UNION`, on the right of `EXCEPT` or `INTERSECT`, and over a series of `BIGINT`s | It keeps it |
| So did a field of `extract` after a subquery, a function, a minus sign or an aggregate | Changed in 8d6dbedf, and then undone: release 0.1 documents the integer, and a program that buckets by such an `hour / 6` would have got other groups in silence |

## Version 3, by default, is not quite as sent
Jaeger's UI 2.23 refuses a whole trace for an attribute without a value, or a link without both ids, and asks for it by the plain address. No spelling of those two passes its schema and keeps their value.
So the first is `""` and the second is counted as dropped, unless `raw_traces=true` is given. Empty texts, keys and maps, and zeros, are the same both ways.

## Held
- 113 statements with quotients, against PostgreSQL: unions with floats and decimals, `LATERAL`, windows, `HAVING`, `CASE`, `ROLLUP`, outer references. 104 agree, four are refused, two differ in their last places, and three are [open](bugs/fixed/N-some-sums-divide-as-integers.md).
- Flight SQL gives such a quotient as a decimal and the sum as a `BIGINT`. Parameters are refused there and over HTTP, as documented.
- `İ` in `ILIKE` and in a search's wildcards of the body, before and after files were summarized. A whole word `izmir` does not find `İZMİR`; `izm*` does.
- Grafana's query strings, old and new, but for a time with an unescaped `+02:00` in a search of version 3, which is a 400.
- Four traces of 60,000 spans on a node of 512 MiB, with six searches at once: all answered, each shortened trace warned, summaries were exact, and the node peaked at 196 MiB. One such trace by its id is a 400 there.
- Tags in events, of every type of value. A list there is found by a member, and not by the text that is shown.
- Stale answers on a node cut off from its leader.

## Exact dependencies are slow
They were exact over 4 million spans, with an edge of 10 calls among them. These are single runs of a release build, on a machine loaded beyond its cores:

| spans | `--memory 2GiB` | `512MiB` | `sample=true` |
|---|---|---|---|
| 1 million | 3 s | 13 s | 3 to 5 s |
| 4 million | 14 s | a 400 for memory, after 17 s | 1 to 3 s |

So the limit of 50 million spans is far beyond what 30 s allowed here. Jaeger's UI asks for a week and cannot add `sample=true`, so on a busy store its graph is now an error, where it was an estimate. [That is open](bugs/N-exact-dependencies-fail-on-a-busy-store.md).

# A sum divides as a decimal

**Problem.** Over 1 and 2, `sum(x) / count(*)` was 1. In PostgreSQL a sum of `BIGINT`s is a `NUMERIC`, and it is 1.5. The manual said so in a list of differences, which nobody reads before `sum(duration_ns) / count(*)`.
But a sum of `INT`s is a `BIGINT` there, so `100 * sum(CASE WHEN … THEN 1 ELSE 0 END) / count(*)` must go on dropping its fraction. Here each small literal is a `BIGINT`, so the type alone cannot tell the two apart.

| option | | tried |
|---|---|---|
| Make every such sum a decimal | Right everywhere. But each plain `sum(x)` changes its type in JSON and in Flight SQL, and `repeat('#', sum(n))` stops working | no |
| Look at the operand as the division is planned | Ten lines, as for `extract`. Wrong once the sum has passed through a subquery, which is the usual way to write a share | no |
| Correct the finished plan | The operators above were planned for an integer. A divisor has been cast to a decimal of no places by then, and would be rounded | no |
| **Follow the operand to its source while planning** | The sum keeps its type, and only the quotient changes | yes |

The search for a source existed for shifts (`integer_types`). It needs a plan, and a division is planned with only a schema. So each table in `FROM` gets what is known of its columns as metadata, which goes when schemas are recomputed.

**What failed.** The first version did not annotate `FROM unnest(…)`, so `sum(u) / 4` over `ARRAY[1]` kept a fraction. The comparison with PostgreSQL found it at once.

**Where the source is not known,** the sum divides as an integer, as before. That is right for `generate_series(1, 5)`, whose values are `INT`s in PostgreSQL, and wrong for `generate_series(1, 5::bigint)`. The manual says so.

**Left as they are,** since programs may rest on the manual's words:
- A field of `extract` that had passed through a subquery divided as an integer. That was [changed later](bugs/fixed/KN37-extract-divides-as-an-integer.md).
- `extract(epoch …)` is a float, so `% 1` of it shows a float's noise. That was a lead. It is the documented type, and no fault beyond it.

**Errors of type.** `avg(attributes['x'])` was an "Internal error" with a plea for a report. Any call or arithmetic on the wrong types is now reworded from the list of signatures (`type_errors`).
Its words are "cannot take", and not "is not supported", which the comparisons count as a deliberate refusal: a statement that only PostgreSQL answers still fails them.

# KN38: A sum whose width cannot be traced divides as an integer

- **State:** fixed
- **Test:** `sql::scripts::quotients`, `search_corners::a_sum_of_a_bigint_behind_a_thousand_columns_keeps_its_fraction`

An independent reading of the journal and the manual listed it. Where the source of a `BIGINT` is unknown, its sum drops the fraction of a quotient, which PostgreSQL may keep.

**Fix.** The list of allowed functions was read for those that can pass on a `BIGINT`, and each is followed: those that build, join, slice, sort or pick from a list, `factorial`, `generate_series`, and those of maps and structs. A map has the width of its values, and a struct the one that all its integers have.

Trying those showed another case. `sum(list[1]) / 2` dropped its fraction if the list came from a subquery, since only columns of integers were annotated with their width. Lists, maps and structs now are too.
And only columns count towards the search's limit, so a long `VALUES` no longer uses it up.

**Tried and failed.** To give a struct the width of its widest field made quotients and shifts of its narrow fields wrong, which had been right.

**Left.** A map's keys, and the `BIGINT`s of a struct that also has narrower integers, are not followed. PostgreSQL has no maps, and no structs with names. And the search gives up after 1,000 columns, which ten subqueries reach if each uses a column twice. That matters only if none of those was a `BIGINT`, and a later one is. Refusing there would refuse statements that are answered rightly.

`widths.slt` took a map's value for its example of a shift that is refused for doubt. That is now answered, so the refusal is asserted of a map's key.

The cases of lists, maps, structs and series from a subquery fail against the server of 9b607ce3.

## Outcome
The search remembers each column's width, so it is linear and needs no limit. A map's keys and mixed structs, which PostgreSQL lacks, are a listed difference in the manual.

**Maps' keys and mixed structs** were still a wrong answer, and are now followed too. The search carries the path of the field that it is after, so each field has its own width, and the rule that a struct has one is gone.

To refuse a quotient of unknown width, as a shift is refused, was turned down. Most unknown widths are PostgreSQL's `INT`s, such as those of `cardinality`, `ntile` and `generate_series(1, 5)`, so it would refuse statements that 0.3 answers rightly. The shift of a map's key in `widths.slt` is now answered, and three other refusals remain there.

Trying that by hand showed a case that PostgreSQL does have: a list that is cast to `BIGINT[]` had no width, so the sum of its items dropped its fraction. It now has the cast's.

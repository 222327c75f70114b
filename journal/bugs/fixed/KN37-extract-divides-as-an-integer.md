# KN37: A field of `extract` divides as an integer after a subquery

- **State:** fixed
- **Test:** `sql::scripts::quotients`

An independent reading of the journal and the manual listed it. `extract(minute FROM time) / 60` was 0.5, but 0 through a subquery, `coalesce`, `max` or `CASE`.

**Cause.** The field is an integer here and a `NUMERIC` in PostgreSQL, and only a division of the call itself knew that.

**Fix.** The search for an integer's source gives `date_part` the width of a `NUMERIC`, as it does a sum. That had been done once, and undone because 0.1 documented the integer.

**Cost.** `hour / 6` no longer makes buckets. The changelog says to write `hour::int / 6`.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.

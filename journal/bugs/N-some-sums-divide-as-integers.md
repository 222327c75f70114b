# Some sums still divide as integers

- **State:** open, and listed in docs/sql.md
- **Found by:** an independent test

The spans' `duration_ns` add up to 58.

| statement | Stratum | PostgreSQL |
|---|---|---|
| `SELECT s / 8 FROM (SELECT 58::bigint s) a JOIN (SELECT sum(duration_ns) s FROM spans) b USING (s)` | 7 | 7.25 |
| `WITH RECURSIVE r (n, s) AS (SELECT 1, sum(duration_ns) FROM spans UNION ALL SELECT n + 1, s / 4 FROM r WHERE n < 2) SELECT s FROM r` | 58, 14 | 58, 14.5 |
| `SELECT sum(gcd(x, 6)) / 8 FROM (VALUES (2::bigint)) v (x)` | 0 | 0.25 |

`integer_types` cannot tell the key of `USING` from the left side's own column, does not follow a recursion's work table, which keeps the first term's `BIGINT`, and does not know `gcd` and `lcm`.
Cast the dividend to `NUMERIC`; in a recursion, do so in its first term.

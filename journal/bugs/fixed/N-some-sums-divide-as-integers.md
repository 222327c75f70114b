# Some sums still divide as integers

- **State:** fixed
- **Found by:** an independent test

The spans' `duration_ns` add up to 58.

| statement | Stratum | PostgreSQL |
|---|---|---|
| `SELECT s / 8 FROM (SELECT 58::bigint s) a JOIN (SELECT sum(duration_ns) s FROM spans) b USING (s)` | 7 | 7.25 |
| `WITH RECURSIVE r (n, s) AS (SELECT 1, sum(duration_ns) FROM spans UNION ALL SELECT n + 1, s / 4 FROM r WHERE n < 2) SELECT s FROM r` | 58, 14 | 58, 14.5 |
| `SELECT sum(gcd(x, 6)) / 8 FROM (VALUES (2::bigint)) v (x)` | 0 | 0.25 |

`integer_types` could not tell the key of `USING` from the left side's own column, did not follow a recursion's work table, which keeps the first term's `BIGINT`, and did not know `gcd` and `lcm`.

The first and third now give PostgreSQL's answer: a sum counts as the wider side of a key, and `gcd`, `lcm` and `bit_xor` have their arguments' width.
The second is refused by name. DataFusion plans the later rounds from the first one's schema alone, so the division has its type before the sum can be seen.
Casting every sum in a first round would have changed the type of answers that are right today. `sql/quotients.slt` tests all three.

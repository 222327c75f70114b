# N: `--retention` and `--grace` are ignored in silence, and `1m` is taken for a minute

- **State:** fixed
- **Test:** `retention::a_flag_that_an_existing_store_would_ignore_is_refused`, `commands::retention::tests::a_lone_m_may_be_meant_as_months`

## How it showed
`serve --retention 7d` on an existing store kept rows for 30 days. `--grace 7d` left one day to undo a mistake. In a script, `stratum retention 6m` set six minutes.

## Fix
A node exits if it is given a value that is neither the store's nor the one that the store was created with. The second is allowed so that a unit file need not follow `stratum retention`.
To apply the flag instead was rejected: two nodes with different flags would change the retention at each restart, and a stale unit file would expire rows.
The three flags that only time queries get a warning, since no record depends on them.

`stratum retention` refuses a lone `m` wherever it does not ask. At first it refused it at a terminal too, but there the question spells the unit out, and a test held that.
`PUT /api/v1/retention` and `serve --retention` still read `m` as minutes. The route's own answers are written so, and programs send them back.

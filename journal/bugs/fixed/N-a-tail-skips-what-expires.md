# N: A tail skips the records that expire before it asks

- **State:** fixed
- **Test:** `retention::a_tail_skips_nothing_that_expires_before_it_asks`

## How it showed
`faults::every_promise_holds_under_the_faults_of_seed_2` broke `Repeatable` once, on a busy machine. Two tails had followed their cursors from
snapshot 1081 to 1118, while the retention was cut from 30 days to 22.5. One had 133 rows and the other 130. The three were of one request,
whose records were 26 days old, and which was acknowledged half a second before the cut.

The test shows the worse case, and fails on 62a37f9. If the retention is raised again, the records are back in every query, but the tail's
cursor is past them. That is a gap, where [the tail](../../../docs/search.md) promises every record that is stored after its start.

## Cause
Each answer of a tail reads the files that were committed between its cursor and the current version, and it left out the rows that had
expired at the current version. So a row was given if the reader asked between its commit and its expiry, and not if the reader asked later.

## Fix
`State::arrivals` counts no row as expired. What a tail gives between two versions is then the same wherever its answers divide them.
The rows are there to be read: a file that was committed after a version is kept for as long as that version can be read, and a tail whose
cursor is older gets a 410. The checker is unchanged. The fault test was then run once, at a load of 120, and passed; it meets this case only by chance.

## Cost
A tail that is behind can give a record that a shorter retention already hides from new queries, for at most `--snapshot-lifetime`,
as a query of an earlier snapshot can. No format or protocol changed.

## Review
A second engineer read the change and every use of the horizon, and found no fault. No other case was run.

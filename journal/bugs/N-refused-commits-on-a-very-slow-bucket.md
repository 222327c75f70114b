# N: On a very slow bucket, repeated batches hold up a new file for over 12 s

- **State:** open
- **Test:** `simulation::sickness::known_issue_refused_commits_hold_up_a_new_file_on_a_very_slow_bucket`

## How it showed
`a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one` gives every request to the bucket a round trip of 0.9 to 1.3 s. An ingester then flushes one batch after another, and must add a file within 12 s.
The test passes its 20 seeds. Run with 1,000, it failed at 12, the first of which were 72 and 190, and took 14.3 s at worst. The same test of 62a37f9 failed at 3 seeds of 400.

## Cause
In none of the 12 did the leadership lapse or move, or the ingester take the bucket for silent. The time went on serial round trips.
Each of them began with two to four commits that were refused, since the batch repeated ids that were stored. Such a flush takes two round trips: its upload, and the write of the ledger that makes the refusal final.
A flush that adds a file takes three: the upload, the [leader's look for it](N-endpoint-pointed-at-a-copy.md), and the write. In 62a37f9 it took two. The look for the previous commit and the read of the lease run beside the write, and add none.
A read of the ledger that misses its cache adds one, and so may a write that is already under way.

Two simulated requests in five are drawn as retries, so nothing bounds the number of batches in a row that have nothing new.

## Tried
| change | seeds of 400 that failed |
|---|---|
| none | 5 |
| the leader looks for the upload while it reads the ledger, and not after | 7 |
| that, and it tells a refusal before writing it | 2 |

Each change gives the seeds other runs, so these counts hardly differ. Neither was kept. The first costs a HEAD for each repeat. The second is unsafe too: after a takeover, a late attempt of a commit that was refused could be applied, if its ids had expired or been lost.

## Still open
While round trips take over a second, a flush that adds a file takes over 3 s, and each that is refused before it over 2 s. Nothing is lost or doubled.

The first test is unchanged. Any change to the catalog's requests gives its seeds other runs, and at 1.2% each, one of the 20 then fails about one time in five.
The known issue's test therefore spells out the flushes of seed 190, and does not depend on a seed.

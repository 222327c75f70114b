# N: A second attempt of `recover --keep-all` drops one of two equal records

- **State:** fixed
- **Test:** `simulation::recoveries::a_foreign_file_gives_up_one_row_for_each_live_one_that_was_sent_alike`

That test showed it at seed 4, once a change of timing had moved the moment at which its first attempt is killed. By reading, the first attempt had cut a foreign file, leaving out one row for the live row that equals it. The second took that cut in the file's place, compared it again, and left out the other equal row too.

The cut of a foreign file now gives way to the file itself while that is sound (`drop_earlier_cuts`).

The test failed before the fix and passes with it. Another change moved the dice at the same time, so that is no proof.

# SE5: `--since` with `--follow` skips lines unsaid, and `-s1d` is taken for the query

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `cli::answers::a_follower_prints_all_since_a_stated_time_and_else_says_that_it_cut`, `a_short_flag_with_its_value_is_no_query_and_a_negation_is_no_flag`

## How it showed
A follower that was run again `--since` its last line printed only the newest 100. `stratum search -s1d` covered an hour.

## Cause
`--follow` always set a limit. A query may start with a minus, so it took any such word.

## Fix
`--since` lifts the limit, and a follower that cuts says so. A word that is valid as flags is flags.

## Cost
To search for all but the word `s1d`, put it after `--`.

## Review
A second engineer tried some twenty words such as `-s=1d`, `-fn5`, `-sshd` and `-nginx`. Each was read as meant.

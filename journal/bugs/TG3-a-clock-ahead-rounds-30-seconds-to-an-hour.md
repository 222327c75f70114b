# TG3: With the bucket's clock ahead, a rounded `now-30s` starts up to an hour early

- **State:** open
- **Test:** none

## How it showed
A judged record of clients under faults (seed 9101) found it. The bucket's clock is 40 days ahead, a leader starts meanwhile, and the tenant has a record that is dated ahead. A search with `round` then counts older rows. It is exact for the bounds that it states, but breaks K141. 040acfe7 has it too. It is all 14 of the record's violations of R5, K48, K141, V119 and V67.

## Cause
`Request::rounded` picks the period from a range that `now.end` has stretched to 40 days.

## What is left to try
Round the start by the range up to `now.time`, and check that `Steps::rounded` takes such a start.

# N: A lost file that turns up doubles the named records that were sent again

- **State:** no fix exists in this format
- **Found by:** a tester of 08b98cda
- **Test:** `accidents::resending::a_file_that_turns_up_doubles_no_named_record_that_was_changed_on_its_way`, which was seen to fail with the server of 08b98cda; the side that we take: `a_file_that_turns_up_keeps_its_log_beside_one_of_the_same_uid_at_another_time`

## How it showed
A merged file was lost. After `recover --keep-all` its records were sent again. Then it was put back, and a second recovery kept 40 logs for 20, with exit 3. They had a uid, and were observed anew or stated no time.

## Cause
A row of a file of another history gave way only to one that was equal in every field.

## Fix
A span, or a log with a uid, that came without a key now gives way to a row with the same name and time, whatever else differs (`Likeness::Name`).

## Cost
Such a recovery restores the name of each row that it compares, which takes longer than hashing it.

## Still open
A log that states no time gets another at each try, as does an undated line of `stratum ingest`. It is kept twice.
A merged row does not say whether it stated its time. Two rows with one uid and body, at different times, are one record if neither did, and two if both did, as when a sender's counter starts again. So to compare them without their times would lose records, as the test's log `reused` shows.
Do not put a file back once all its records have been sent again.

## How it ended
The proof holds for stored rows, which do not say whether they stated their time. A flag in each row would end it for new ones, but the doubles of `--keep-all` are no longer worked on. Both are kept, with exit 3.

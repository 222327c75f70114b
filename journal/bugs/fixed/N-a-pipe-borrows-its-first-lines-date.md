# N: A whole pipe borrows a date of its first line, until that expires

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `ingest::reading::tests::mixtures::a_doubtful_time_of_a_pipes_first_line_is_not_lent_to_those_after_a_pause`, `a_time_that_has_expired_during_a_pause_is_lent_no_further`

## How it showed
A program without times began with `{"msg":"resuming","t":"<20 days ago>"}`, or with `1797368006 bytes free`, and paused. All its later lines were stored at that date, and refused once it had expired.

## Cause
A doubtful time counts if most lines have one. At a pause, one line of one is most. That was never looked at again, and a borrowed time was never compared with the retention.

## Fix
After a pause, the last time is lent no further if it has since expired, or if it is doubtful, of one or two lines, and no longer of most. The next lines get the time of their arrival. The tester's script failed on 08b98cd, and passes.

The first line keeps the date, since it was sent before any other was seen. An old log that is piped slowly still lends its times, expired or not.

## Review
A second engineer read the change and ran the script again, and found nothing.

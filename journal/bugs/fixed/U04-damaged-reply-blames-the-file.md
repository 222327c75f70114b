# U04: A damaged reply makes a sound file seem damaged, and hints drop `partial`

- **State:** fixed
- **Test:** `tests::reads_outlast_faults_and_count_every_attempt` in `store`, and `operation::alerts::hints_say_when_a_try_was_partial`

## How it showed
While the bucket's replies were being damaged, five queries got a 503 that was not retryable and called a sound file damaged. By reading the code: `/hints` said
`partial: false` though one of its tries had passed over a file.

## Cause
Any two wrong replies in a row were taken for damage in the bucket. A try's answer was used without its flags.

## Fix
An object is called damaged only once three replies in a row have the same wrong bytes. After five that differ, the error is retryable and blames the way. Three replies
that are spoilt in exactly the same way cannot be told from damage. A partial try makes the reply partial.

## Cost
One more GET before real damage is reported.

## Review
A second engineer flipped one bit of one reply to `stratum verify`, and of one to a merge. Both download whole objects, past the code that was fixed, and both
called a sound file damaged: `verify` exited with 1, and the compactor said to restore the file and counted it as lost. Both now download it twice more, and blame
it only if the bytes are the same (`Store::confirms_damage`). The tests are `verify::tests::replies_that_were_spoilt_on_their_way_are_not_damage` and
`tests::poison::a_merge_calls_no_file_damaged_for_replies_that_were_spoilt_on_their_way`. The changed test of reads is as strict as it was.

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

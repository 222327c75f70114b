# N: Replicas that are first loaded after their rotation are stored once

- **State:** fixed
- **Found by:** a tester of the fix of FI1
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
`worker.1.log.1` and `worker.2.log.1` had the same 100 lines, one a second, and 100 were stored, where c796b1d stored 200. So it was for `web-1/job.log.1` and `web-2/job.log.1`, if both were last written in one tick of the kernel's clock.

## Cause
A replica's number was looked for only before the last extension. And an equal time of last write passed for a copy's as soon as either file had been renamed.

## Fix
The number is also looked for in the name before rotation. Between numbered names or folders, an equal time shows a copy only if the two were not treated alike, as an original and its `cp -p` are not.
The tester's script failed on a real node with the real logrotate before the fix, and passes with it.

## Cost
Two copies of one file, both with its time, are both stored if their text could be a timer's and their folders replicas', as `bundle-1` and `bundle-2` could.

## A second pass
A tester of 831e09a found the same loss with logrotate's `extension .log`, which makes `worker.2.1.log`: only the last counter was compared. Now all are (`replicas_may_be_rotated_to_a_counter_before_the_extension`). That script failed on 831e09a and passes.
A random history lost a replica that was packed while another, last written in the same tick, was not. Between replicas' folders an equal time now shows a copy only under the same name (`of_two_replicas_that_wrote_in_one_tick_only_one_may_be_packed`).

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. The history is still tested.

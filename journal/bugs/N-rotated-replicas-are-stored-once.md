# N: Replicas that are first loaded after their rotation are stored once

- **State:** fixed
- **Found by:** a tester of the fix of FI1
- **Test:** `ingest::identity::tests::peers::replicas_in_lockstep_may_first_be_loaded_once_they_are_rotated`

## How it showed
`worker.1.log.1` and `worker.2.log.1` had the same 100 lines, one a second, and 100 were stored, where c796b1d stored 200. So it was for `web-1/job.log.1` and `web-2/job.log.1`, if both were last written in one tick of the kernel's clock.

## Cause
A replica's number was looked for only before the last extension. And an equal time of last write passed for a copy's as soon as either file had been renamed.

## Fix
The number is also looked for in the name before rotation. Between numbered names or folders, an equal time shows a copy only if the two were not treated alike, as an original and its `cp -p` are not.
The tester's script failed on a real node with the real logrotate before the fix, and passes with it.

## Cost
Two copies of one file, both with its time, are both stored if their text could be a timer's and their folders replicas', as `bundle-1` and `bundle-2` could.

# N: A recovery that is killed and run again says that ids are forgotten

- **State:** open
- **Found by:** a tester of [the fix for killed recoveries](N-a-killed-recovery-costs-ids.md), on 831e09a
- **Test:** none yet. The kill must come after the first segment of ids is written, which takes over a million recent ids

## How it showed
Only `catalog/` was lost. The second attempt advised sending records again, though none was missing. In 12 such cases no retry was doubled.

## Cause
`Sources::of` cannot vouch for the dead attempt's segments, and takes any such segment for a sign of lost records.

## Still open
Not to count the segments of an earlier attempt's epoch should cure it. That has not been tried.

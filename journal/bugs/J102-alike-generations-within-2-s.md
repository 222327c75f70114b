# J102: Generations that begin alike are doubled if they are rotated within seconds

- **State:** open
- **Found by:** the model of [the races with logrotate](../following-through-races.md)
- **Test:** `follow::files::races::known_issue_a_generation_that_no_poll_saw_is_taken_for_the_next_which_begins_alike`

## How it showed

Every line is `ok`, and the log is rotated twice between two polls, and then again. The copy of the generation that no poll saw, with 3 lines, is taken for that of the next, with 20. The true copy is then a new file, and 17 lines are stored twice.

## Cause

Text without times is known in a copy only because its original was seen to leave as that came. A copy may be shorter than its original, since `copytruncate` cuts off what is written meanwhile.

## Fix

None yet. These were tried on 1,080 histories of the model, of which 160 have such text, no kills, and a rotation that changes the inode. Each ran once, and runs differ by a few. None lost a line.

| rule | histories that doubled |
|---|--:|
| As it is | 30 |
| A copy is not born before its original | 28 |
| An original with exactly the copy's text is preferred | 28 |
| The original that left nearest to the copy's birth is preferred | 31 |
| Only an archive may be born up to 2 s after its original has left | 27 |
| All four | 24 |

None was kept, for so little. To prefer a copy that has all of its original's text would end the case above. But by reasoning it takes a later, longer generation for a true copy that was cut short, and then loses lines, which is worse.

## Cost

A date with milliseconds in each line avoids it.

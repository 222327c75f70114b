# The follower's races with logrotate

This ends KN125. [The follower](following.md) and [file identity](file-identity.md) have the design. All figures here are measured.

## The problem

`no_history_of_logrotate_and_kills_loses_a_line` failed once on a busy machine. History 15, with `renamecopy` and times in whole seconds, doubled 400 lines. Sixteen more runs and 75 other histories showed nothing, since that test places whole rotations between polls and meets a race only by chance.

Replaying the seed's draws gave the lead. The program writes 400 lines, the follower is killed at once, it starts again, and logrotate runs 30 ms later. So a follower first sees that generation in the middle of its rotation. `strace` shows what `renamecopy` does:

    rename app.log app.log.tmp; create app.log.1; write app.log.1; unlink app.log.tmp

New files were identified in the order of their names' lengths, since rotation adds to a name. But `app.log.1` is shorter than `app.log.tmp`. So the copy got a label first, the original was no rotation of it and got another, and both were stored. A test that polls just before the `unlink` doubles exactly 400 lines.
The failed run's output was not kept. So this cause fits all that is known of it, but the second or the fifth race below could have struck instead.

## The model

`follow/files/races.rs` runs the follower's own `Files` on real files, with a set of uids for the node. `logrotate.rs` plans the system calls of four rotations. A seed says how many of them run between polls, and at each `race::point` within one: before a `stat`, an `open`, a read, or a search of the folder.
Its 108 cases are `create`, `copytruncate` and `renamecopy`; no packing, `compress` and `delaycompress`; timed lines, distinct lines without times, and `ok` on every line; two patterns; and kills or none.

| way to test | verdict |
|---|---|
| Run the real logrotate more often, under load | Tried before: no failure in over 200 histories |
| Call the poll's phases from a test | It needs no hook, but misses the races within a listing and within identification, which are most of them |
| A simulated file system | It would replay exactly, but births, ticks and reused inodes would be our own guesses |
| **Real files, and points in the code that do nothing outside tests** | Chosen. A history takes about 0.15 s. The clock and the order of hash maps vary, so a failure prints its history |

## What it found

Each fix was taken out alone, for 3,240 histories. Of those, 1,080 have timed text, and 540 have distinct lines without times and no kills. Each race also has a test of its own, which fails without its fix.

| | the race | the fix | histories that doubled timed / other text | that lost lines |
|---|---|---|--:|--:|
| 1 | A copy sorts before its original, `app.log.tmp` | Sort without `.tmp` | 82 / 43 | 0 |
| 2 | A listing finds a copy, and misses its original or finds that under an old name | List again until no file is new. An original keeps its name from before its copy is made | 3 / 0 | 0 |
| 3 | A file is deleted between its listing and the look at it. It kept its old name and did not count as gone, even after a restart from its copy in the spool | A deleted file has left, listed or not | 24 / 14 | 0 |
| 4 | A file is deleted or emptied while it is first identified. Its copy then had neither a reason to wait nor a witness | A file counts as watched from when it is identified | 1 / 23 | 0 |
| 5 | New files were measured and admitted in the order of a hash map. An original could push its successor aside, and an archive could be measured before it got its time | Originals come first there too | 0 / 1 | 0 |
| 6 | A deleted file's archive is identified before the file, so one label has two records. A later generation with equal text succeeds the spare one | That a file left just then does not count if another record has its label and text | 0 / 0 | 2 |
| 7 | With `delaycompress`, last generation's archive succeeds this generation's log, which begins alike | Nor if the newcomer has kept another known file's time | only lines of `ok` | 0 |
| | All seven together | | 105 / 85 | 2 |

The third row was measured with the first form of its fix. With all fixes, none of 21,600 histories on tmpfs and of 3,240 on ext4 failed. The suite runs 216.

The fixes cost one more listing in each poll that finds a new file. The sixth also has a price: a log without times that has an equal, followed `cp -p` copy is stored again at its next `copytruncate` or `renamecopy`. Doubling is the lesser harm.
With the points for the model they add about 100 lines, and delete no rule. To follow no `.tmp` at all would have been shorter, but some programs' live logs have such names.

## Wrong guesses

- **That the `.tmp` was all.** Reading found the first three races, and the model the others.
- **That a known file's one successor rules out a loss.** It does only while a label has one record, and a copy makes a second.
- **Three losses were the model's fault.** It ended before the 100 ms after which a file with a new time and its old length counts as rewritten.
- **For the seventh, to rank a kept time above a longer text.** That left 3 of 1,080 histories, in which the archive's true original had not yet been seen to leave.
- **For the third, to treat a deleted file as unlisted.** A deletion between the `fstat` and the update of the name still slipped through, so the name is now updated first.

## What is left

- **Generations without times that begin alike, and are rotated within 2 s of each other,** can be taken for each other, and one is then stored again. The model rotates that fast, so it allows doubles of `ok`, and no loss. With 2.2 s between rotations, none of 2,160 such histories doubled a line. That run is not in the suite, since it mostly sleeps. [A later attempt](bugs/J102-alike-generations-within-2-s.md) to end these failed.
- **A poll lists at most eight times.** What the last one finds [waits for the next poll](bugs/fixed/KA17-a-race-in-a-polls-last-listing.md).
- **The run that [lost lines](following.md#measured) stays unexplained.** In it nothing was stored after the sixth step. The model never panicked, hung or lost a distinct line, and its one loss takes a single generation of equal lines. It has no network, no signals and no second process, so a stray SIGKILL is still the likeliest cause.
- Not modelled: `olddir`, `dateext`, links, a program that writes on in a rotated file, lines cut by a buffer, and a kill between a request and its answer.

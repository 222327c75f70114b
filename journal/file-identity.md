# Which lines of a file are the same lines

`stratum ingest` sends every line at every run, and the node stores each uid once. So all depends on the uid. It must be equal for a line in a file that has grown, or was rotated, packed or copied,
and must differ for equal lines that are different events. [docs/cli.md](../docs/log-files.md) has the rule as users need it, and `crates/shipper/src/file_identity/` the code.

## How a line is read is no part of it

The node knows a log with a uid by its service, time and body too, since careless programs use a uid again. So each mend of the parser stored loaded files again.

| option | why not |
|---|---|
| Read old lines the old way, as far as the notes reach | Fails without notes, and needs one more frozen parser for each mend |
| Ask the store what it has, as c796b1d did for zones | Needs a key that may read, and a query for each request |
| Keep the old id, from a frozen parser, for ever | An id expires by its own time, which would no longer be its row's |

So the loader names each line, and the node hashes [that name alone](../docs/interface.md#lines-of-files). Until afa2340c, a frozen copy of earlier loaders' reading also told the node which other ids to look up.
Such logs go to a route of their own, since an older node would ignore the name and store them again.

c796b1d loaded 619 real sample logs of many layouts, 182,147 lines. The loader of 9246220c then added no row.

## A file is new unless it is shown to be known

**The problem.** Two machines ran one job, and each loaded its own 320 equal lines. Only 320 rows were stored, and both commands exited with 0. The design (see [below](#the-design-before-openings-claims-and-replicas)) took
long or dated equal text for a copy, unless names, folders or times suggested replicas. Two rounds had each added such guesses, to 3,121 lines, and each round's testers found new losses between them.
A guess that something is a copy loses data when it is wrong. A guess that it is new only doubles it.

**The rule.** The burden of proof is reversed. A file's own mark is in the uid of every line, and a file gets another's mark only for one of four reasons:

| it is | shown by |
|---|---|
| the same file | inode and birth, all the known text, and either no write since, or growth with the first block unmoved |
| the one successor | the known file has left; rotation could give the name and the folder; the same events |
| a copy under the same name | only `.gz`, `.zst` or `.bak` differs; the same events |
| unique text | eight different fractions of a second in dated lines, which keeps its uids of before on every machine |

*The same events* means that one writer cannot have written the text twice: the last write is kept to the nanosecond, or the text has two dates, or [a follower](following.md) saw the rotation.
Names never show that two files are one. They only keep the times of *two* writers from counting.

A known file passes to one successor. That bounds a mistake: if the wrong file takes the mark, the true successor is stored as new, and the count of each line is still right.

It takes 1,939 lines with their unit tests, of which the rules are `evidence.rs`.

### Options

| option | outcome |
|---|---|
| Hash the host's name into every uid | Not built. A container's name changes at each start, and equal files on one machine are still lost |
| Keep the claims, and mend the guesses once more | Not built. Another machine's equal file and a copy leave the same evidence, so each guess has a history that it loses |
| Let undated text pass to any successor that begins with it | Not built. It would end most of the cost below, but a nightly job that makes its file anew with `failed` and one line more loses a line at each unseen rotation. The tests have that history |
| Successors only in the same folder | The first plan. It stores every generation of an `olddir` again. Now another folder counts if the log goes on at its path, its own folder has no rotated files, and the other has no log of that name |
| Only dates show one writer | The first plan. Logback's usual layout has no date, and would be stored again at every packing. Eight times of day to the millisecond count too, unless they begin in minute 0, as a stopwatch's do |
| Never join two files that both exist | The first plan. `gzip -k`, `zcat` and a load during logrotate's `compress` then double a generation. One name has one writer, so those count |
| A successor must have all the known text | The first plan. `copytruncate`'s copy is shorter if a load fell between the copy and the truncation. Digests of the first 1, 2, 4 ... lines now verify at least half of a shorter file |
| Drop the check for unique text that soon parts | It would have made a loss that the design before did not have. Kept: such files keep their own marks |
| 256 files of state, by first line | Replaced by one journal. A file must also be found by its inode when it is empty, or a later text in the same blocks passes for growth; and a follower must see cheaply what other processes have added |

**A wrong guess: waiting for a write to end.** A write sets a file's time before its length. A look in between sees a new time with the old text, which is a rewrite, and so a new file. The loader slept 20 ms for that.
It mattered little while long text passed for a copy, and would now store a whole live file again whenever a write stalls. The kernel holds the inode's lock from the one to the other, so the loader now waits for that lock
with `lseek(SEEK_DATA)` and a read. `a_file_that_is_appended_to_never_seems_to_be_written_over` failed within 0.2 s with a plain `fstat`, and passed 12 of 12 times each on ext4 and tmpfs with the wait. XFS and btrfs are from memory of their code, and were not run.

### What cannot be told apart

| one history | another, with the same evidence | our side |
|---|---|---|
| a file has grown | it was replaced unseen by all its text and more, in the same blocks or with the same times | grown. **This is the one loss.** To keep would store every growing log again at every load |
| touched, or fetched again without its time | a job wrote the same again, or it is another machine's | keep |
| copied, as by logrotate's `copy` | a replica's, or another machine's | keep |
| undated text grew and was packed, or was copied by `copytruncate` or `renamecopy` | it was made anew with that text, and rotated | keep |
| a file ends with `on` for good | an unseen writer adds `e` later | store it, and later the whole |

`file_identity/tests/histories.txt` has both histories of each but the last, and those of the earlier tests with their new counts.

### The state of 9246220c

It is read once. Each note gives the lines that had a mark, a name or the program as their scope, and those keep their uids. Later lines get a mark of the file's own, so two machines that shared uids part from there on.
A note of whole-second text did not say how long its file was, so there the old uids hold for all that the file has when it is next seen. Lines that were left out before stay missing.

### Measured

Random histories on a real node, with the real logrotate in 17 settings and 13 other schemes, loaded in place, side by side or from mirrors:

| | histories | lost lines | doubled lines |
|---|--:|--:|--:|
| nine kinds of text, none of them unique | 120 | 0 | 33 |
| the same, on other seeds | 120 | 0 | 37 |
| those seeds with 9246220c | 120 | 0 | 2 |
| two machines, text that repeats, and chores such as `touch`, `cp` and `tar` | 80 | 0 | 58 |
| 9246220c makes the first loads | 120 | 0 | 34 |

In the last, the first load after the upgrade added no row in any history. 40,003 lines of unique text that 9246220c had loaded added none either, without its state.

**That is the cost, and it is large.** Of the first row's 33, 19 have no times. Of the 14 with dates, 5 come from logrotate's `copy` and the other 9 are in mirrors.
In the second row, two dated histories that were loaded in place doubled lines. Both put their archives in a subfolder, as Log4j can, which counts only once the log has a new file at its path.
The sweep gives each generation a line of its own, so it cannot show the losses of 9246220c.
The command says so, and dates with milliseconds or `--follow` avoid it.

**Every double was later traced,** step by step, on the first row's seeds and on 120 new ones from 7001. No line was lost, and the command reported each. Each is one of the cases [above](#what-cannot-be-told-apart), so no rule was changed.

| histories that doubled lines | first seeds | new seeds | the history that leaves the same evidence |
|---|--:|--:|---|
| Text without times was copied, packed or fetched anew | 18 | 24 | a job wrote that text again |
| So was text whose lines all state one second | 4 | 5 | a later generation has that date in its banner |
| logrotate's `copy` | 6 | 6 | a replica's file |
| A mirror that deletes nothing kept the old name beside the new | 5 | 4 | a replica's file |
| An archive in a subfolder, before the log had a new file | 0 | 1 | another machine's folder |

The manual did not state the last case, nor that `renamecopy` and a program's own packing count as copying. It does now.

Three outside scripts no longer hold, on purpose:

| script | why |
|---|---|
| `ingest-doubles-a-file-rotated-with-a-date` | It loads two files of equal whole-second text that both exist. Two replicas leave the same |
| `ingest-doubles-a-mirrored-file-that-has-a-link-or-a-copy` | Its control uses logrotate's `copy` on text without dates |
| `ingest-doubles-short-files-that-scp-p-fetches` | Its controls let text without times grow, and then pack or fetch it |

### Where the time goes

1,000,000 lines of about 85 bytes, twice each in turn, on a machine with a load of 40. The new build had our crates at `opt-level` 1 and the old one at 3, so the gain is understated, and no figure here is exact.

| the command's CPU | 9246220c | now | `--follow` |
|---|--:|--:|--:|
| with dates to the millisecond | 20.7 s, 19.6 s | 11.2 s, 10.8 s | 6.8 s |
| without times | 16.3 s, 16.6 s | 14.5 s, 14.1 s | 9.7 s |

The gain should be that of parsing each line once and not twice. Text without times is searched for one in every line, in both passes. In a profile of the dated load, BLAKE3 takes about 14%, zstd 3%,
and the kernel 20%, mostly to switch threads. A load hands each line to another thread through a channel, which the follower does not, and that is the likely reason for its lead. To hand over lines in chunks is the next thing to try.

## The design before: openings, claims and replicas

It is in commit 9246220c, and afa2340c removed it. This part is as it was written then.

A first rule went by text alone: a text that starts another is that file. It left out a nightly `backup failed` in 108 of 150 histories. The rule of c796b1d marked only the lines that a file shared with another known one, and took one shared time for proof.

Now a file's *opening*, as far as the line that makes its text distinctive, has a mark in its uids. A distinctive opening is its own mark, which every machine finds. Any other file takes the mark of a note, on evidence, or else gets one from its inode and times.
That alone would store a growing file without times again at every run in a container. So the first file with some long text *claims* it, and has no mark from there on. Replicas that a timer drives do share 64 seconds, so text at even steps gives way to names that tell replicas apart. The numbers 8, 16, 64 and 256 are judgement.

[Equal openings](bugs/N-equal-openings-of-a-file.md#still-open) lists what no loader can tell apart.

### Measured

Random histories on real nodes: 13 kinds of text, the real logrotate in 17 settings and 13 other schemes, loaded in place, side by side or from mirrors. Chores back up, unpack, touch, pack, restore, move and delete rotated files.

| histories that lost / doubled lines | histories | now | c796b1d |
|---|--:|--:|--:|
| one machine | 1,000 | 0 / 26 | 10 / 45 |
| with chores | 600 | 0 / 64 | 10 / 90 |
| three machines that share the notes | 400 | 0 / 25 | 30 / 34 |

The seeds began at 900,000, 910,000 and 920,000, and no rule had been tried on them. In 33 histories lines are doubled that c796b1d stores once.
Of the 51 doubles without chores, 42 come from logrotate's `copy`, 6 from java.util.logging's `app.log.0`, and 3 from a file with only a banner that the kubelet packs late.
Only 8 of all 115 are in the kinds whose every file has dates. The five of those that were traced are files of under 64 seconds, which could recur, beside a backup or an unpacked copy.

Other kinds of history found [losses](bugs/fixed/N-ingest-takes-peers-for-copies.md#a-second-pass), and were run again after each fix, so their seeds are not new:

| histories that lost / doubled lines | histories | now | c796b1d |
|---|--:|--:|--:|
| every generation repeats a stopwatch's lines | 500 | 0 / 36 | 42 / 54 |
| three replicas in lockstep, in `web-0` to `web-2` | 120 | 0 / 0 | not run |

In 400 more, c796b1d made every load and this loader one more. It added rows in 8, all of text without times that `copy` or `copytruncate` had rotated. In another 400, half of them with times of day alone, it added rows in 4, all in mirrors and without dates. c796b1d keeps no note of a file that it took for a copy, so such a file counts as new, and the command says so.

After [the third pass](bugs/N-equal-openings-of-a-file.md#a-third-pass), on new seeds. The two losses of that run are the last two that it describes, and were fixed afterwards: the same seeds then lost no line, and doubled as many.
The tests of that pass, 18 in `copies`, `peers` and `rewrites`, were seen to fail with the rules of 831e09a.

| histories that lost / doubled lines | histories | now | 831e09a | c796b1d |
|---|--:|--:|--:|--:|
| mirrors without times | 200 | 0 / 17 | 0 / 30 | 0 / 14 |
| text that could recur | 300 | 0 / 14 | 0 / 14 | 7 / 22 |
| with chores | 200 | 1 / 23 | 1 / 26 | 2 / 38 |
| three replicas | 60 | 1 / 1 | 0 / 1 | 31 / 4 |

Of the mirrors' 17, 14 have only times of day, and 3 are java.util.logging's. In 300 histories each, an upgrade midway from 831e09a or from c796b1d lost no line.

### Cost

2,000,000 short lines with times, on a very busy machine:

| | c796b1d | now |
|---|--:|--:|
| the command's CPU | 11 s | 20 s |
| the node's CPU | 8 s | 15 s |
| `ids/` | 36 MiB | 49 MiB |

Each line is parsed twice and has two ids to look up. Its own has a receipt, since it has no time to expire by, and its uid is 8 characters longer.

## The rules as built

| a file is known if it begins with all the text that was loaded, and | as after |
|---|---|
| has the same inode, and is unchanged or has grown | appending, renaming, an interrupted load, runs side by side |
| the loaded file is gone or emptied, this one lies where rotation would put it, and has kept its last write to the nanosecond | logrotate's `compress`, `gzip`, `rsync -t` |
| the loaded file is gone or emptied, this one lies where rotation would put it, and its text is *timed*. At the same path it must have grown | `copytruncate`, a program that packs its own files, a mirror |
| has its name but for `.gz`, `.zst` or `.bak`, and has kept that time or is timed | `gzip -k`, `zcat`, `cp app.log.1 app.log.1.bak` |

- Text is **timed** once its lines have stated two different dates with times, or eight different times of day to the millisecond that do not begin in a day's first minute.
  A time that is not read, such as `2027-01-04 11:00` or one within a sentence, does not count: a program can write those again.
  Here only LF ends a line, so a file without any counts as one line for each 256 KiB. An indented JSON array can be timed or unique, but is known only by `--state-dir`.
- Text is **unique** once its lines' dates and times have had eight different fractions of a second, before 64 have each had a new second and a new message. It is known on any machine, in any folder and without `--state-dir`,
  under any name that rotation could give it. `worker-1.log` and `worker-2.log` are still two programs. Replicas whose timers state the very same fractions need their own `--host`. Only the lines before it became unique need `--state-dir`, if they were loaded before that.
- Rotation adds a counter after a dot, a date, `.old`, `.gz` or `.zst` to a name. It uses the file's own folder, or one for archives, as logrotate's `olddir` is.
  Another folder counts only while the log has a file at its old path or a follower saw it leave, its own folder has no rotated files, and the other has no log of its name.
- A fresh file that may be rotation's copy of one that is still there is judged once it has stood still for 2 s.
- A file that is gone is remembered for 400 days, among the latest 10,000.

A follower knows a file of timed text in two more cases than a load does, and stores only the lines from the first that differs:

| the file | as after |
|---|---|
| has the same inode and still begins with a large part of that text, and neither the follower nor the file system saw it emptied | `touch`, a write to a full disk, a power cut that took its end |
| has the log's whole name and a counter or a date, and was made after the follower saw that text in the log | logrotate's `copy`, a slow `copytruncate` |

A file that is touched is still known if it is timed, and nothing has read it or set its mode or owner since. ext4 and XFS mostly show a replacement after `>` or `cp`, and never after `scp` or `rsync --inplace`.

# Following files

`stratum ingest --follow` ships files as they grow. [docs/cli.md](../docs/log-files.md#following-files) has its rules for users, and `crates/shipper/src/follow/` the code.

## The problem

We shipped files with the OpenTelemetry Collector's `file_log`. Seven known issues came from it, each with a test, and no setting ended them:

- It knows a file by its first bytes. So it [skipped a file](bugs/fixed/N-the-collector-takes-two-files-for-one.md) that began as another, [or with a hole](bugs/fixed/N-the-collector-and-a-writer-that-does-not-append.md),
  and read [a short copy](bugs/fixed/N-the-collector-reads-a-short-copy-again.md) or [a link](bugs/fixed/N-the-collector-reads-a-file-and-its-link.md) again.
- It [forgot a file](bugs/fixed/CL6-the-collector-doubles-lines.md) that was away, and [a last line](bugs/fixed/CL5-the-collector-cuts-and-misses-lines.md) whose file was deleted.
- A line that it [read again after a kill](bugs/fixed/N-a-line-that-the-collector-reads-again.md) had no identity.

## The design

The loader already gives each line [a uid](file-identity.md) that depends on the file's label and text alone. So the follower needs no queue and no exact position. It saves a label before it sends under it, and a position some time after the ack.
Whatever a kill leaves between the two is sent again and stored once.

| choice | other options, and why not |
|---|---|
| Poll every 200 ms | inotify misses writers on other machines, overflows, and needs a poll behind it anyway. 1,000 idle files cost 4% of a core and 33 MB. A line could be counted 0.11 to 0.31 s after it was written, in ten tries |
| The files are the queue | A queue on disk is a second copy, which can fill up or be damaged, as the Collector's did. The cost: what rotation deletes while the follower is *down* is gone |
| Hold every file open, from before it has a label | Opening by name at each read loses what is renamed or deleted during an outage. The cost: a deleted file keeps its space until it is stored |
| A position is a count of lines, and a restart hashes the file again up to it | BLAKE3 has no state that can be saved, and the pass is far cheaper than sending. It is cut into steps of 16 MiB, and skipped for a file that is unchanged and all sent |
| Parse the last 512 sent lines again, and drop them | Without that, the rest of a stack trace gets the time of its arrival after a restart |
| A position moves only when the parser holds no part of a record | A position within a line that CRI cut would store its end as a line of its own |
| Positions for each address and key | One for all would let a follower of a second store skip what only the first has. A changed address sends everything once more, which is harmless |
| Follow `app.log.1` without a pattern, if it is newer than the first start | With patterns alone, the natural `'*.log'` loses what is rotated while the follower is down, and so do the kubelet's links. With all rotated names, a first start loads a year of archives |
| Try every failure again once it has started | To exit on a 401 or a 404 drops the deleted files that only this process holds |

**What the follower sees is evidence.** A load cannot tell whether undated text grew and was packed, or was made anew. The follower sees the original leave, and rotation makes its copy *before* that.
So a file that agrees with it, has a name that rotation gives, and was born no later than 2 s after, is its successor. The 2 s are for a copy that is packed and gone within one poll.
A lasting flag "was seen to leave" was the first plan. It would have given an equal generation of weeks later the old mark.

A copy that turns up while its original is still there waits until that leaves, or for 10 s of stillness. The original counts as there until the follower itself has seen it leave.
If the file system were asked, a truncation between the look and the verdict would leave the copy with neither reason to wait nor a witness.

## What went wrong on the way

- **A rewrite was confirmed after 2 s,** in case a write had stalled between setting the time and the length. A job that rewrites its file each second would have lost runs wherever blocks show nothing.
  [The inode's lock](file-identity.md#options) settles it at once. 16 rewrites with `ok`, 0.9 s apart, on tmpfs and ext4, are 16 rows.
- **The `glob` crate's walk** unwraps each name as UTF-8 when dot files are left out, so one odd name in the folder would have ended the follower. Only its matching is used now.
- **The last write was noted only as lines were read.** In an outage nothing is read, so an archive would not have had the noted time. It is noted at each look.
- **A file was reported as gone with unsent lines,** though its archive had them under the same label. Seen once in the races below.
- **A test of the kubelet's rotation doubled two lines.** The follower was killed when its state had one line of the file, which was then packed without its time. One date is no evidence, so that is the rule, and the test now begins with two.

## Measured

`cli::follow::sweep` has the real logrotate in eight settings and five kinds of text. Followers are killed at random, and the node is down for a third of each history.
In 120 histories no line was lost, and none with a date was doubled. The suite runs 16.

In races, 21 programs wrote 500 lines a second each without a pause, while logrotate ran every 0.5 to 2 s in seven settings, and the node was down for a quarter of 30 s:

| 7 programs of each kind, about 14,700 lines each | lines in some file that were lost | programs with doubled lines |
|---|--:|--:|
| any kind, with the follower running | 0 | 0 |
| dates in seconds or milliseconds, with the follower killed at 3 in 10 rotations | 0 | 0 |
| no times, with those kills | 0 | 5, with 460 to 1,595 lines |

The first row was run again after the last fixes, with the same outcome. Those five were packed or copied while the follower was down. Lines that a program wrote to a file that logrotate had already packed and deleted, 15 to 65 for each, were all stored while the follower ran.
`copytruncate` cut off 10 to 25 lines of each program, which were in no file and which no poll caught.

**After the fixes of FW1 to FW17,** on new seeds. The follower's histories have the real logrotate in 13 settings, four kinds of text, kills and an outage:

| histories that lost / doubled lines | histories | now | 040acfe7 |
|---|--:|--:|--:|
| loads | 120 | 0 / 44 | 0 / the same 44 |
| a follower, from seed 52,000 | 52 | 0 / 4 | 3 / 9 |
| a follower, from seed 61,000 | 52 | 1 / 8 | 0 / 13 |

In that one history nothing was stored after its sixth step, and the script had not recorded whether the follower was alive. In 456 further histories that did record it, four lacked lines. In each the follower had died of a SIGKILL that the script did not send, and was never restarted.
That is the likely cause of the first too, but it was not shown.

## Not done

- A kill in the first seconds after a file is deleted in an outage loses it, since [its copy](bugs/CV8-what-the-follower-loses.md) is not made yet. The next start names it.
- No Kubernetes was run, only its layout and its steps of rotation. Neither was NFS, macOS or a file system without births.
- It has no metrics of its own.

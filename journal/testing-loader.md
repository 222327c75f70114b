# An independent test of file identity and `--follow`

Real processes, a real node and the real logrotate. What was written was compared with what was stored: line by line in the kubelet's, the paused and the rewriting cases, and by count in the others.

## Found

| what | outcome |
|---|---|
| [Dated layouts that counted as untimed](bugs/N-some-dated-layouts-count-as-untimed.md) were stored again at each `compress` or `copytruncate` | 15 of 26 fixed |
| `touch app.log; chown app app.log`, as in a start script, made the follower store a whole log of whole seconds again | Fixed: `a_touched_file_with_times_is_not_stored_again`. Not if another program reads the file before the next poll, and not for a load |
| With 1,500 files and a hard limit of 1,024, the follower stored nothing: it could neither keep its state nor connect. An outage with rotation could end the same way | Fixed: `files_beyond_the_limit_of_open_ones_are_told_and_stop_no_other`. It leaves 64 free, and reports the files that wait |
| Load `app.log`, delete it, and put a replica's equal timed text at `app.log.1` or `app.2.log`: its lines are left out | Rotation leaves the same, so it stays. The manual's one loss did not cover it, and now does. It is in `histories.txt` |
| 3,000 files with wholly equal text take the follower 27 s to identify, and 81 s after a rotation. 3,000 different ones take 1 s | Open. Each is compared with each. Nothing was lost. The machine was busy, and the build barely optimised |

**A fix that was dropped.** For a load, equal times of read and write that are later than the known file's last change were to count as `touch`. A history written against it lost lines: a replica's file that is copied with its times
can be later too. Only the follower knows when it last looked, so only it has the rule.

## The 33 of 120 random histories that double lines

| how many | why |
|--:|---|
| 19 | text without times, in a mirror or under a scheme that copies or packs. Judged by their kind and scheme, not traced |
| 5 | dated text under logrotate's `copy`. Not traced |
| 6 | in a mirror, the known text had only one second. Traced |
| 3 | in a mirror that deletes nothing, the original stayed beside its successor. Traced |

All are costs that [the design](file-identity.md) names. None is dated text that is loaded in place under Debian's usual settings. The count is the same after the fixes.

## Held

| | histories |
|---|--:|
| nginx's and syslog's whole seconds, with a load and logrotate started together; `compress`, `delaycompress`, `dateext`, `copytruncate` | 12 |
| the follower killed at each rotation, up to 80 ms after logrotate starts, in those settings | 12 |
| the follower killed during an outage with five rotations | 12 |
| the kubelet's links, rotation, packing and restarts, with cut lines on interleaved streams and traces of 700 frames, across kills | 8 |
| equal rewrites, on the disk and on tmpfs, loaded and followed | 8 |
| the state of 9246220c, then a load or a follower: dated text | 24 |
| the same with untimed text: no loss; 5 doubled, after it grew and was packed or copied unseen | 12 |
| the follower paused through two rotations: no loss; one of only `ok` doubled 3 lines | 6 |

So did Ceph's numbered name, and equal files of three hosts or workers. The first six rows were run before the fixes, and the suite's tests of files and following after them.

Not tried: XFS, btrfs, NFS, a real kubelet, a full disk under `--state-dir`, and the times that a trace's frames get after a restart.

## The tests that changed

- `reloads.rs` tested loaders older than 9246220c, which are no longer supported. Its one other test moved whole.
- The eight of `files.rs` asserted that equal text is a copy, or are in `histories.txt` with exact counts. Some others now use unique text or a kept time, as the rule requires.
- The unit sweep excuses more doubles: untimed text unless its inode stays, a file's first dated line, and whole seconds beside copies. It is as strict as before about losses, and about other dated text.
- The kubelet's test begins with two lines, not one. One date is no evidence, so that is the rule, and a kubelet rotates no such file.
- Of the three outside scripts, the first loads two equal files that both stay. The second fails on its control with `copy`, and its case of a link in a mirror holds when run alone. The third grows untimed text and then fetches or packs it.

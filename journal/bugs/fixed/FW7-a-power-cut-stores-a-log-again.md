# FW7: A power cut makes the follower store a whole log again

- **State:** fixed
- **Test:** `cli::follow::evidence::a_log_whose_end_a_power_cut_took_is_not_stored_again`

Found by independent testing. The follower had read a log's last 5 lines from the page cache, and they never reached the disk. After the restart there were 10,005 rows of 5,010 lines.

**Cause.** A file was the same only with all the known text.

**Fix.** The rule of [FW1](FW1-a-failed-write-stores-a-file-again.md) asks only for shared timed lines, and for every checkpoint but the last. The follower goes on from the last shared checkpoint. A uid covers all the text before its line, so the lines that replace the lost ones have new uids.

**Turned down.** The same rule for loads, whose files may be several machines' fetched into one inode. And to sync each log before its position is saved, which would make the follower drive the logging programs' disks.

**What remains.** Text without times, and a file that lost more than its last checkpoint, are stored again. Both may be another run with the same opening.

The test and the outside script fail with the command of 040acfe7, and pass now.

## The script's rare failure
It later stored the access log twice in 2 of 19 runs, and then in 1 of 105. That is the script's own fault. It starts four followers from four threads, and its harness returns the last process of a shared list, which may be another thread's. So one follower is not killed. It sees its file cut, which no power cut lets it do, and stores that as a new one, beside the second follower.
The failed run's output has both followers' messages. With the kill left out, the script gives the same rows and the same messages in 2 of 2 runs.

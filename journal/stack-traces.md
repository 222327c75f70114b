# Joining stack traces

[docs/inputs.md](../docs/parsing.md#stack-traces) has the rules. The grammar is `crates/logparse/src/stack_traces.rs`. The last line's uid and the boundaries that are described here caused KN107, and were replaced by [an id for each line](an-id-for-each-line.md).

## The problem

Each frame was a log without a level. So `level:error` showed an exception's first line and none of its frames, and a crash that prints no level was no error at all.

To recognise frames is the easy part. Each line of a file has a uid, and the node stores a uid once. A joined log has one uid for several lines, and any last line of a file may yet get a stack trace. So two readers of a growing file can group its lines differently, and one of them may be release 0.3.

## Which uid a joined log has

Take a file that is read when it has the lines `h, 1`, and again when it has `h, 1, 2`.

| the log's uid is that of | the second reader | after 0.3 stored all three |
|---|---|---|
| its first line | finds it stored, and **loses** line 2 | stores nothing |
| all its lines, hashed anew | stores `h, 1` again | stores all again |
| each line, in a list that the node cuts | is exact | stores nothing |
| **its last line** | stores `h, 1` again | stores nothing |

The list would have the node rewrite bodies during deduplication, and needs a new protocol. The last line's uid needs no change at the node, and its one failure is a double. It also has a property that the rest builds on: *once all pieces are stored, any reader that joins more finds its log stored.*

## Ending a log without seeing the next line

| | verdict |
|---|---|
| Wait for the next line | The last error before a crash is never shipped |
| Send after a pause, and record nothing | A later load doubles the first piece. Worse, if the second piece is stored and the first is not, a restart loses the first |
| Take the saved length of the file as the place of the cut | The follower saves that at the end of any request, in the middle of traces that it went on to send whole |
| **Save a boundary before the log that ends at it is sent** | Chosen |

No reader joins across a boundary. The first plan kept each boundary that had divided a trace, for ever, which needs the parser to prune the others. By the property above a boundary is needed only until the next log is stored, so the latest 16 are kept, and nothing is pruned.

That holds only if a boundary moves the end of no other log. So the grammar never looks ahead, does not know of boundaries, and counts its 256 KiB from the trace's true start. `to_end_a_log_early_moves_the_end_of_no_other` tries every line.
It also has its own test for a warning, and does not ask the parser of levels: that depends on flags and on neighbours, and is mended from release to release.

A follower's last line of text now waits one more poll, and a warning or an error a second. JSON does not wait.

The first version never sent the last line of a file that is allocated ahead. Such a file is looked into at every poll, which gave its reader something to read, so it never counted as idle. A reader now goes on only if the file has grown.

## The rest waits for its start

Eight requests are on their way at once, so a trace's rest could be stored while its start was not. A run without the state then found the whole trace stored, and lost the start.

Now a request that begins with the rest of a trace is sent only once those before it are answered. A reader with any boundaries, or none, can then only double.
To give the rest a uid of its own would also have ended the loss, but each boundary would be needed for ever. To wait at every boundary would have slowed each file of text that grows slowly.

## Release 0.3

A known file without boundaries was last seen by 0.3, and the lines that it may have sent stay separate. For a load those are the recorded lines. A follower sends further than it records, so there they are all that the file has when it is next seen.
The same number says from where `[]` is an empty array, since that too changes which logs a text has.

`/api/v1/lines` joins only at feature level 3. A retry that reached a node of 0.3 would otherwise store every line but the last again.

## What is not exact

- Without its state, a load of a file that has grown from within a trace stores that trace's first lines again.
- Lines that are sent one by one, by 0.3 or in a file that it last saw, keep no order between requests. If such a run is interrupted with a trace's end stored and not its start, and the state is lost before the next run, that start is left out. This follows from the code, and was not reproduced.
- A follower that restarts within a trace of over 256 KiB divides it elsewhere, and stores some lines again.
- Two processes that read one file while a trace is being written can each store its first lines. So can a copy of a file that ends within a trace which was stored whole.
- A request to `/api/v1/lines` with an empty array among others, which is first sent at level 2 and retried at level 3, has its later objects stored again. They were one line of text, and are now parts with names of their own.

## Measured

| | |
|---|---|
| 619 sample logs of Filebeat, Plaso, lnav, CrowdSec and Elastic's examples, by `--dry-run` | 112,135 logs became 109,514. Ten files had 144 stack traces. Every line is kept, in its order, and no log begins with a frame. In the other files no time, level, service or trace changed |
| 16 files that 0.3 loaded, or followed until it was killed, up to each line of a trace, and that this release went on with | No line lost or doubled |
| A request of 140 lines that 0.3 stored, retried before and after `stratum upgrade`, with a key and without | Nothing stored again |

## The grammar

- **`at` needs a place,** a parenthesis or a line's number, unless a trace has begun. Otherwise `  at noon` would be a frame.
- **Not every indented line joins,** as it does in the usual settings of other shippers. That would fold listings and padded levels into the line before.
- **A crash begins its own log.** Joined to the `INFO` line before it, it would have that level, and a time that may be hours old. `Traceback` is printed both by a logger and by a crash, so it joins only a warning or an error.

## A container's service

Two workloads whose container is `app` were one service. The service is now the workload, as in OpenTelemetry's rule, which is all that the path of a log offers without asking the API server. Kubernetes draws its suffixes from letters without vowels, so `debug-shell` keeps its name. A bare pod whose last word is five consonants loses that word. Static pods end in their node's name, which would have made a service of `etcd` on each node, so a bare pod that begins with its container's name has that. Uids do not cover the service, so nothing is stored again.

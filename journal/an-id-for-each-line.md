# An id for each line of a stack trace

This replaces the boundaries of [stack-traces.md](stack-traces.md), and ends [KN107](bugs/fixed/KN107-the-first-lines-of-a-stack-trace.md). [docs/interface.md](../docs/interface.md#lines-of-files) has the protocol, and `crates/dedup/src/record_ids/joins.rs` the rule.

## The problem

A joined log had one id for several lines. Any last line of a file may yet get a stack trace, so two readers can group the same lines differently, and the node then saw two different logs. The shipper tried to make all readers agree: it saved where it had ended a log, held a trace's rest back until its start was answered, and did not join what release 0.3 might have sent.
That cannot work for readers that share no state, or that race. Independent testing found a loss and a double, and three more doubles were known.

## Options

Only the last was built. The verdicts on the others come from reasoning.

| | verdict |
|---|---|
| Make the grouping a function of the bytes: send a log only once the next line has ended it | The last error before a crash is never shipped. To send it after a pause is a decision that the bytes do not record |
| Ask the node which ids it has, and send the rest | Two runs get the same answer and both send. The question and the write must be one step. It also needs an id for each line |
| Name a log by its first line, and have the node tell how many lines the stored one has | One id for each log. But each reader must follow the chain from a trace's start, one round trip for each link, and an interrupted run of 0.3 leaves holes that no chain describes |
| One record with a list of names, refused if only some are stored | The shipper needs a second round, and must know whether the node reads such lists. The rule for retries gets a third outcome |
| **Send each line as a record, marked as continuing the one before. The node decides each alone, and joins those that it keeps** | Chosen |

With the last, which lines are stored is decided exactly as in release 0.3, by code that did not change. Two runs that race claim the same ids, so one commit is refused and decided again. A node of 0.3, or one below feature level 3, ignores the mark and stores a row for each line, so nothing is negotiated.
The grammar is no longer frozen either: a later release may join more lines or fewer.

## What had taken a row for one record

| | now |
|---|---|
| A purge, and the restoring of lost ids, read ids from rows | `_name` has the ids of all a row's lines. That is why joining waits for level 3 |
| A receipt says when its row expires, and where its tombstone would lie | A joined line's receipt has the time and the level of the row that holds it |
| A recovery and an adoption leave out the rows of an upload that are stored elsewhere | The lineage has each joined line's length. A row goes if all its lines are repeats, and otherwise loses those that are |

The first plan kept such a row whole in a recovery, which would have been a rare double. To drop it if any line was a repeat, as for a record with two names, would have lost acknowledged lines.

## Costs

- Each frame has an id again, as in 0.3: about 38 bytes in the index, and 32 characters in `_name` before compression (computed). A trace of 50 lines so takes about 3.5 kB more than with one id.
- Requests have a record for each line, as in 0.3. A log ends at 10,000 lines, so that no request has much over 30,000.
- The shipper no longer writes its state before a file's last log, or holds a request back.
- Mechanism moved more than it vanished. The shipper lost its boundaries, and the node gained the joining and the cutting of bodies, which is longer.
- Throughput was not measured.

## What stays

- Where a trace is divided into rows depends on who read it first. Which lines are stored does not.
- If the middle of a trace is stored and both its ends are not, the ends become one row.
- The state still says how much of a file release 0.3 may have sent, since that read `[]` as text and so named other parts.

## A wrong guess

The old test of a lost state loaded a file of one line. Such text is not unique, so once it has grown it is a new file without the state, in release 0.3 too. The test could not have passed under any way of joining, and now begins with lines that make the text unique.

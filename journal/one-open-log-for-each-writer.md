# One open log for each writer

## The problem

Release 0.4 joined stack traces by their texts alone, with one open log for a whole file. Independent testing found eight faults in that, [WF1](bugs/fixed/WF1-a-trace-joins-another-services-log.md) to WF8. The worst stored one service's exception in another's log, and gave a crash the level and the time of whatever came before it. The parser had the facts that it needed, and did not pass them on: the wrapper, the runtime's time and the line's level.

## The rules

1. A line joins only a log of its own writer: its stream, and all that its wrapper says but for times and offsets.
2. A pause closes a log. That is a follower's second of silence, or any line that a runtime dates over a second later, or as much earlier if it is the writer's own.
3. What follows a pause is an error of its own, unless some of the trace came before the pause.
4. A stated level outranks words, and a line that begins with a level joins only an error.

## Options

None of these was measured on real logs. They were judged against the model in `logparse/src/tests/crashes.rs` and the outside scripts, or by reasoning.

| question | option | verdict |
|---|---|---|
| What does another service's line do to a trace? | It ends it | Stops the leak, but a shipper's archive then cuts most traces up, as stdout did. One list of writers serves both cases |
| Which members name a writer? | Only the service and the host | A later line's pod would be dropped in silence. So all count, and a wrapper with an id for each line has nothing joined |
| In which order do logs leave? | As they close | Simplest, but lines of one time would change places, and a retry's comparison with what release 0.4 stored needs the order of first lines. So a closed log waits behind an open one, up to 4,096 logs or 1 MiB |
| Where is the follower's position? | At the last log that began while nothing was held, as before | With two busy streams something is always held, and it would never move. Each log now keeps a bookmark, and the position is the oldest one's |
| Does a trace wait for a half line? | Never | A program's buffer cuts most long traces within a line, and each would be two logs |
| | For as long as the line, which is an hour | A killed program's crash would be hidden. So it waits 30 s, and only if the half line would join it |
| Does a pause reset the joiner's state? | Yes | The rest of a divided trace would be a second error. The state stays, with one bit that says whether any of a trace has come. It is reset only [after 30 s](bugs/fixed/XG3-a-crash-after-an-earlier-stack-has-no-level.md) |
| How does a node keep retries exact? | A switch for release 0.4's reading, below feature level 4 | This was the first plan, and would have run through every reader in the crate. [Comparing as sent](compared-as-sent.md) made it needless |

The model of the follower, in `e2e/cli/follow/crashes.rs`, found one fault in the first form of these rules. A rotation fell between the two lines of a crash of Ruby's, and neither line alone was an error. Now a line with which only a crash begins is an error by itself, and so is the first line of a trace that follows a pause.

## What stays undecidable

A traceback straight after a warning is that warning's, since `exc_info=True` writes just that. After INFO or DEBUG it is an error, since hiding a crash is worse than counting a handled exception. In a plain file that is loaded there are no pauses to see.

# FI1: Equal lines of different files or machines are stored once

- **State:** fixed
- **Found by:** an outside tester, finding 5; it repeated on c796b1d
- **Test:** `ingest::file_identity::tests::histories`, `cli::files::two_machines_equal_long_files_are_both_stored`

## How it showed
Three machines' equal `backup.log` kept 2 of 6 lines, three `app.log` that differ later 5 of 9, and `worker.1.log` to `worker.3.log` 30 of 60. The exit code was 0, and nothing was said.

## Cause
One shared line with a time, however coarse, passed for the same events, and a file's first lines had no mark unless this machine knew of another that began alike.

## Fix
Text decides only once it could not recur by chance. Until then every file has a mark of its own, unless the file system shows that it is a file of the notes: see [file-identity.md](../../file-identity.md).
The first test has the steps of the tester's script, which fails on c796b1d and now passes.

The finding's three cases hold at any length if the files are named together, or their names or folders differ in a number (`peers::replicas_in_lockstep_keep_their_lines_through_growth_and_rotation`).

## Still open
Two machines that give no `--host` and share no notes store their equal text once, if it has 256 different lines or is distinctive. Each sends the very requests that one file gives when it is loaded from two containers, or on another machine after a copy, which docs/cli.md promises to store once.
So no loader can keep both. Unless chance is ruled out, the command says how many lines the node already had, and names `--host`. [Equal openings](../N-equal-openings-of-a-file.md#still-open) lists all that cannot be told apart, each with the promise that keeping it would break.

## Review
A second engineer tried some 45 histories beside c796b1d on real nodes. [Ten kinds lost lines](N-ingest-takes-peers-for-copies.md), five of them new. The changed tests of `cli::files` differ only as the rule does.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. Each machine's file has a mark of its own on every line, unless its text is unique.

# N: `stratum ingest` takes files with equal text for copies, on a likeness of names or times

- **State:** fixed
- **Found by:** a tester of the fix of FI1
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
In each of these, one file's lines were stored, with exit 0 and no message. c796b1d got the first five right.

| equal text in | cause | now |
|---|---|---|
| `worker-412345.log` and `worker-412346.log`, 64 lines in the same seconds | any six digits passed for rotation's | only a date or a Unix time does |
| `worker.log`, `worker-1.log` and `worker-2.log`, or `probe.east.log` and `probe.west.log`, likewise | any name of one service could be a copy's | not in one folder while the noted file keeps its text, unless the times are fine |
| a nightly job that prints a stopwatch, `00:00:00.100` | it had 8 fractions of a second | a time without a date needs three significant decimals |
| `02:00:00,1,ok` | the column passed for a fraction | after a comma that takes three digits |
| `shop/job.log`, since deleted, and `bank/job-20270105.log` | any sibling folder could be an `olddir` | not for a file that was never renamed or given a time |
| `wget-log` and then `wget-log.1` | the first did not have to have changed | it does, unless the second is packed or a backup |
| `web-1/job.log` and `web-2/job.log.gz` after `scp -p` | the name and one whole second joined them | across folders it takes the exact time |
| `worker.log` and `worker.2.log` with dates, fetched in turn | peers were known only within a run | they are while the first keeps its text |
| two generations whose banner has a date | a shared date always joined them | not a file that was born in the place of a rotated one |
| two machines' files that c796b1d took for one, in the lines that they gained after the upgrade | its note gave both one mark | each folder has its own, unless the exact time shows a copy |

## Fix
Each rule asks for the evidence in the last column. The tests of these rows were seen to fail without it, and the tester's script on real nodes now passes.

`cli::files::equal_short_files_are_each_stored_but_not_their_copies_with_times` gave its packed copy only a whole second, which is the seventh row. It now has the exact time, as gzip keeps it, and the same counts.

## A second pass
Found by a reading of the list of leads, by variants of an outside tester's finding 5, and by random histories in which each generation repeats the text of the last. 79a50df stores one file's lines in each row.

| equal text in | now |
|---|---|
| a stopwatch with the same milliseconds at each run, or a schedule | a time without a date makes no text distinctive. 16 fine ones make it long, unless they begin in hour 0 |
| `02:00:00,101,ok` | digits between two commas are a column |
| lines that begin with ids or checksums of 10 to 19 digits | a bare number is a time only from 2017 on, and within a day of the one before |
| `worker.1.log` and `worker.2.log`, or `web-1/job.log` and `web-2/job.log`, with 64 lines or more in the same seconds | text whose events come at even steps could be a timer's. Such names, being first named side by side, or having been told apart while they were short, show replicas |
| generations that repeat a date, and are rotated before any load | a file that was renamed or deleted has one successor, and one that is older than the live file is no copy of it |

## Still open
- Lines that c796b1d left out of two machines' files stay missing, unless [their names or folders differ in a number](N-replicas-lack-lines-after-the-upgrade.md).
- Replicas' distinctive text is stored once if they are loaded on their own machines, or in turn from folders such as `ash` and `elm`, unless the files' births show that they grew side by side (`files_that_were_made_together_and_grew_side_by_side_are_replicas_in_any_folders`). A run sees the same after `cp ash/job.log elm/`, which docs/cli.md promises to double nothing. If the text comes at even steps, the command says so and names `--host`.
- At uneven steps, equal text in `web-1` and `web-2` is the same bytes and times as one access log in `bundle-1` and `bundle-2`. To keep both would double most logs that are collected twice. So it is stored once unless the files were told apart while they were short, or grew side by side. The command says so.
- `worker.2.log` that is fetched after `worker.log` was loaded looks as a mirror does in which rotation has made that name, and `worker.log` has not yet been fetched again. It is taken for a copy if its text is distinctive, and the command says so.
- A schedule of fine times of day that begins after hour 0 is the same bytes as Logback's default layout. It fares as [long text](../N-equal-openings-of-a-file.md#still-open) does, and its equal in another folder is taken for a copy unless the folders are replicas'. The command says so.

## Review
A second engineer ran 60 random histories of three replicas, and found that [those first loaded after their rotation were stored once](N-rotated-replicas-are-stored-once.md).
The changed case in `opening.rs` states the new rule for times of day, which [doubled some copies](../N-ingest-doubles-copies-that-it-knew.md) that the old one knew.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. Whole seconds no longer join two files that both exist under different names, or that lie in the folders of two logs.

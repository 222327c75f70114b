# A bound on what a retry reads

## The problem

Before a retry was acknowledged, every row group that may hold its rows was read and verified. That guards against a bucket that loses what it has confirmed: somebody sends a lost file's records again, gets a 200, and deletes the last copy ([KN4](bugs/fixed/KN4-a-flood-of-retries-is-acknowledged-unread.md)).

Merges sort rows by service. So the rows of a request with 500 services lie in hundreds of row groups, and late rows widen each file's times until nearly all are candidates. One such retry read 603 MB where its first write took 0.2. At the design load an hour is 342 GB, and ingest [never recovered](bugs/fixed/KN132-wide-retries-are-never-acknowledged.md) from a few hundred of them.

No rule can both verify such a retry and be cheap, since to know that a row group is intact takes a read of it. And for a Collector the check guards nothing that the first ack did: had that reply arrived, it would have dropped its copy unchecked.

## Options

Figures are computed for the design load, unless they say otherwise.

| | cost of a wide retry | |
|---|---|---|
| Let a few checks finish, and refuse the others | Up to 342 GB for each node | Keeps the promise, and one ack may take 35 minutes |
| Verify each file on one node, for all | 180 s of 40% of every link | A trickle of retries never lets it rest |
| A HEAD for each candidate, against an ETag in its entry | 9,000 to 30,000 requests | Misses decay, and a restore changes the tags |
| The receipt names its flushed file | One GET of about 3 MB | That file is deleted soon after its merge, and says nothing of what replaced it |
| Trust the ids alone | Nothing | Gives up the check where it is cheap, too |
| Verify whole files while the request's size pays, and otherwise HEAD up to 16 | 5 HEADs (measured) | The first prototype. It stopped verifying one service's rows as soon as they were merged into a large file |
| **Verify row groups within a bound, and beyond it go by what is known to be lost** | 5 HEADs (measured) | Chosen |

## The rule

The catalog's entries decide first, so that a wide retry reads no footer either (`retry_check/claim.rs`).

- With over 64 candidate files, only the *suspects* are looked at. Otherwise each gets a HEAD.
- Row groups are verified if they are at most four, or take at most 8 MiB or the request's own size. A file that may hold over 16 of the request's services counts whole.
- If a batch meets over 1,024 files the leader names none, and each retry asks for itself. So a narrow one is not checked less for its company.

A suspect is a file that the leader's sweep did not find whole, or on which any node's read has failed (`catalog/src/losses.rs`). Nodes send those with their heartbeats, and again to each new leader.

**A report names the bytes that failed their checksum, and not the file's ETag.** The retry then reads those bytes. With a tag, a file that decayed and was put back would have its old tag again, and be refused for ever. And a reader learns the tag only by a later HEAD, by which time the file may be sound. As it is, no report need ever be withdrawn, and a wrong one costs one small read a minute.

## Floods of narrow retries

A bound for each retry is none for a flood. If all share the link, all time out together, and behind a balancer the next try finds no verdicts. So a tenant's retries take turns, 16 MiB at a time. One that has begun reads to its end, and one whose turn does not come in 4 s is refused unread. That replaces the resuming of checks, and all state between tries.

On real processes, 600 requests of one service each were sent again within 20 s to four writers, against a merged hour of 490 MB, with each GET held to 2 MB/s. All were verified against their rows and acknowledged within 56 s, after 1,130 refusals and 767 MB of reads. A lone one read 3.6 MB. That was one run, of a partly optimised build on a busy machine.

The first version looked at all files of a batch before any retry went on. On a slow bucket that alone outlasted the senders, and no try got through. Files are now looked at in the order of the retries, until the same deadline.
Its test first gave each read 2 s. That is more than the store's first attempts wait, so a footer took 6.5 s, and three reads in a row outlasted the 17 s that a sender is kept. On such a bucket a retry gets through only on a node that has its verdicts. The test uses 1 s.

The catalog's simulation had lost its bound on what retries read. It now asserts that an unchanged retry seeks no row, that no row is sought twice in the same way, and that a request's searches are at most four for each of its rows.

## What it costs

A retry can now get a 200 where it got a 503, in these cases:

- Over 64 files may hold its rows, one is deleted or cut short, and neither a reader nor a sweep has noticed. Sweeps are four minutes apart.
- Its rows are beyond the bound, a file is damaged inside, and nobody has read those bytes. Or the leader and the node that did have both restarted since, or 1,024 later reports have displaced it.
- Its rows are beyond the bound and the leader is still of release 0.4, which knows of no suspects.

A query of those rows still fails and names the file. `stratum verify` finds all of these, but it is no node, and tells the leader nothing.

A small file now takes three requests in place of two, since its footer is read apart. And a wide retry of lines or of spans without a `service.name` is no longer sought under its own services first, so a lost file of any service at its times refuses it.

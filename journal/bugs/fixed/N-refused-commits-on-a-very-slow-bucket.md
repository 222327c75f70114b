# N: On a very slow bucket, repeated batches hold up a new file for over 12 s

- **State:** fixed
- **Test:** `simulation::sickness::refused_commits_do_not_hold_up_a_new_file_on_a_very_slow_bucket`, and `a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one`, which was [replaced](#the-first-test-was-wrong), and has [its limit back](KT1-three-fault-tests-were-loosened.md)

## How it showed
`a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one` gives every request to the bucket a round trip of 0.9 to 1.3 s. An ingester then flushes one batch after another, and must add a file within 12 s.
The test passes its 20 seeds. Run with 1,000, it failed at 12, the first of which were 72 and 190, and took 14.3 s at worst. The same test of 62a37f9 failed at 3 seeds of 400.

## Cause
In none of the 12 did the leadership lapse or move, or the ingester take the bucket for silent. The time went on serial round trips.
Each of them began with two to four commits that were refused, since the batch repeated ids that were stored. Such a flush took two round trips: its upload, and the write of the ledger that made the refusal final.
A flush that adds a file takes three: the upload, the [leader's look for it](../N-endpoint-pointed-at-a-copy.md), and the write. In 62a37f9 it took two. The look for the previous commit and the read of the lease run beside the write, and add none.
A read of the ledger that misses its cache adds one, and so may a write that is already under way.

Two simulated requests in five are drawn as retries, so nothing bounds the number of batches in a row that have nothing new.

## Tried
| change | seeds of 400 that failed |
|---|---|
| none | 5 |
| the leader looks for the upload while it reads the ledger, and not after | 7 |
| that, and it tells a refusal before writing it | 2 |

Each change gives the seeds other runs, so these counts hardly differ. Neither was kept. The first costs a HEAD for each repeat. The second is unsafe too: after a takeover, a late attempt of a commit that was refused could be applied, if its ids had expired or been lost.

## Fix
A refusal is written only so that a delayed attempt cannot succeed after its sender has moved on. A sender that hears the answer to its *first* attempt has no other on its way.
So an operation now says whether it is the first, and the leader refuses a first attempt that repeats a stored id without any write (`catalog/src/leader/intake.rs`). If that answer is lost, the next attempt is decided and written as before.
The second try above told the refusal early but still wrote it, so the sender's next commit waited for that write.

| 1,000 seeds of the first test | over 12 s | median of a seed's longest wait | longest |
|---|--:|--:|--:|
| before | 18 | 7.1 s | 15.9 s |
| after | 1 | 5.7 s | 12.1 s |

That test could still fail for a rare seed. Its ingester uploads half of its batches without asking about their ids, and nothing bounds how many in a row have nothing new. A real one always asks first.

The new runs also showed that an idle leader made 59 or 60 requests in half a minute, by the phase of its renewals, where `five_hundred_idle_ingesters_ask_the_bucket_nothing` allows 59.
It makes 51 or 52 for its lease, 4 to probe the bucket's conditions, and 4 in a sweep. The sweep of a new store, whose commit floor has yet to rise, now does not read the list of unknown objects, which cannot exist. That saves nothing worth having, but keeps within the limit at any phase.

## Cost
Operations have one more field, in calls and in `commits/`. Earlier releases skip it, and their repeats are refused with a write.

## The first test was wrong
08b5599 added requests, which gave each seed another run, and seed 0 then took 14.2 s for a file. Its round trip is 1.29 s, and the simulated bucket adds up to 0.18 s of its own.

| flush | began | took | round trips | result |
|--:|--:|--:|---|---|
| 1 | 0 s | 1.34 s | upload | all stored already |
| 2 | 1.44 s | 2 ms | | all stored already |
| 3 | 1.55 s | 4.06 s | upload, read of the ledger, write | new ids for stored rows |
| 4 | 5.70 s | 3 ms | | all stored already |
| 5 | 5.81 s | 1.36 s | upload | all stored already |
| 6 | 7.26 s | 6.93 s | upload, upload without the repeats, read of the ledger, look, write | a file |

Each flush was acknowledged, and the first with a new record got its file in 6.9 s. Apart from the test's pauses of 0.1 s, all the time went on these round trips.
The test counted five correct answers as no service. No catalog can pass it for every seed, since each such batch may cost an upload before the catalog hears of it.

| 1,000 seeds | over 12 s | mean wait | median of a seed's longest wait | longest flush |
|---|--:|--:|--:|--:|
| before 08b5599 | 1 | 4.17 s | 5.69 s | 8.4 s |
| db72e48 | 3 | 4.18 s | 5.67 s | 8.3 s |

So 08b5599 slowed nothing. The other two seeds, 101 and 624, began with three and six batches that had no new record. In no run did a flush fail or the lead move.

The replacement has the same seeds, requests and 12 s, and still needs ten new files. For each flush that is acknowledged without a file, it leaves at most one round trip out of the 12 s. In that alone it is more lenient.
It is stricter in four ways: no flush may fail, the bucket must be taken for writable after every flush, the lead may not move, and the mean wait for a file, with nothing left out, must be under 4.25 round trips. That is 3.81 over 1,000 seeds, all of which pass.

| planted bug | old test, seeds of 20 that fail | replacement |
|---|--:|---|
| a read that takes over 1 s counts as unanswered | 18 | the same 18 fail |
| no flush reports a file | 20 | all 20 fail |
| the leader takes twice as long over each write | 1 | the same one fails, and so does the mean, at 4.99 |
| three times as long | 4 | one fails, and so does the mean, at 5.65 |
| each refusal is written, as before the fix | 2 | passes narrowly, with a mean of 4.248. `refused_commits_do_not_hold_up_…` fails |

## Review
A second engineer found no way to lose or double a record by it. The refusal acknowledges nothing: the ingester asks about the ids again. The leader finds only ids that are durable, and replies only while it leads.
An attempt that is delayed finds the outcome of a later one first. An upload that a later attempt adds after all is in the catalog, so the collector keeps it.
Real nodes of this release and of 646a48f, each way round, and of 62a37f9, were sent every batch two or three times at once while the leader was paused and then killed. Each record was stored once.

At first, any leader skipped the list of unknown objects if it found neither such an object nor a marker. But derived objects have no markers, nor do the files that 62a37f9 had listed. Their names would have stayed in the list,
and an object that was put back could have been deleted without its grace. `simulation::scenarios::a_new_leader_forgets_an_unknown_object_that_is_gone` holds that the list is cleared.
The three random stories passed 200 new seeds each.

Another engineer checked the replacement of the first test. The old one was wrong: its ingester spends a round trip on a batch of retries whatever the catalog does, and nothing bounds how many come in a row. The new one allows a single file more time than the old did, by those round trips.
It makes up for that with its mean and its checks of every flush. One planted bug that the old test caught, refusals that are written again, is now caught only by `refused_commits_do_not_hold_up_a_new_file_on_a_very_slow_bucket`.

A further engineer tried the list of unknown objects on a real node, with a grace of 30 s. An object that was removed while no node ran was forgotten, and had a whole grace when it was put back, through a kill of the node. It had one again after `stratum recover`.
One that the leader itself has deleted stays in the list until the next sweep. If it is put back before then, it gets no second grace, so copy it elsewhere.

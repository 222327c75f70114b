# Deriving from data files without rewriting them

## The problem
Indexes, rollups and summaries were made only as a side effect of merges. That failed in two ways.

- **One lost object undid its day.** Derived objects name no files, so all of the day's were dropped, and every file went through a first merge again,
  oldest first and so ahead of new data. Unmerged live files rose from 18 to 336 in 100 s and never fell. A day of Kestrel's logs is 101 core-hours.
- **Many files were never summarized.** Only a merge with 14,000 rows of each service did that, and among 3,000 services most merges have fewer.

## How it works now
A job reads some data files, builds what is wanted of them, and swaps that in together with the files' own entries, described anew. The swap fails if
another job has done the same files, so no row is counted twice.

- **Summaries** always come from such a job. It takes 20 seconds of first merges, for one range of services ([compaction.md](compaction.md)).
- **To replace an object,** the leader marks it *outgoing*, and the files behind it as *sources*. Jobs read the sources, after all other work and on at most
  half the cores. Their rollups and summaries are *incoming*, which queries do not see. When no source is left, one swap drops the outgoing and shows the
  incoming. All of that is in the catalog, so any number of compactors share the work, and a crash loses one job.

Until then queries use the old objects, and only those that need the damaged bytes scan.

| what is lost | what is read | what is built |
|---|---|---|
| an index | the files that overlap its times | its own part of the keys. A posting may be there twice, so nothing else is dropped |
| a rollup or a summary | the files of the shortest stretch of time that no file or such object reaches out of | all of that kind for that stretch |

## The options

| | |
|---|---|
| Clear the day's `summarized` flags, and let the ordinary job do the rest | Simplest. But one part in 4,096 is lost, and every query of that day scans for hours |
| Build only the lost part of a summary | Unsound. Which of a key's counts are stored as rare depends on the rows that were built together, and the two kinds may lie in different parts |
| One long job that holds the new objects in memory | No new state in the catalog. But it is 100 core-hours on one node, and starts again after a crash |
| A node marks the files with an ordinary swap | As before. At the full rate some merge of the day finishes several times a second, so the swap would never find its inputs |
| **The leader marks them, and small jobs do the rest** | Chosen |

None of the others was built.

## Memory
On `wide`, a node had reached 10.6 GB with `--memory 8GiB`. A summary was charged 128 bytes a row while it was built. Counted at the allocator, with the builder of that day:

| rows in one summary | bytes a row: at the peak | in the summary |
|---|--:|--:|
| one second of `wide`'s logs | 967 | 55 |
| five seconds | 457 | 26 |
| nine minutes of `dense`'s | 237 | 6 |
| `wide`'s spans | 108 | 9 |

So jobs took up to seven times their charge, since the cost goes by the template. The charge is now an allowance, which the job holds itself to by finishing one summary and
starting another. It first did that between files, which left each summary a few seconds of every service, and so large. Now it does so between services. The largest node of
`wide --scale 0.12`, with every file summarized, was 2.9, 2.4 and 2.5 GB in three runs.
The last had the split by service, and took 66.1 bytes and 15.8 µs a record, against 49.6 and 8.2 without summaries. What the split gains there was not measured by itself.

Those runs also showed summaries waiting for minutes: a long merge always went first, and the two did not fit into memory together. Live jobs are now cut to fit beside the largest merge.

## Merging summaries
They merge as indexes do ([index-at-scale.md](index-at-scale.md)), with two differences. One that is built too large to merge with its like is cut at once; those would have piled up.
And they come 20 to 60 s apart, so a pool of them counts as quiet only after 90 s. A day was simulated, following one key, at three cells a row:

| the largest input must take in | `dense`: rewrites, most objects | 1.5M rows a second |
|---|--:|--:|
| **one and a half times its size** | 7.0, 13 | 8.5, 27 |
| three times, in parts | 6.5, 16 | 7.3, 31 |
| seven times | 5.6, 22 | 6.5, 39 |
| enough to fill it | 5.0, 28 | 4.6, 54 |

The last would save about two and a half cores at the full rate, and double what every count of today reads. Queries come first. The others were a changed constant.
A finished day keeps 3 to 7 objects for a key, since nothing merges it down to one.

## Taking rows out
A summary folds rare keys together, so a row's counts cannot be subtracted. Instead its file is replaced while it is a source. A test does that, and the summary that comes out
is the same, byte for byte, as that of a store that never had the rows. Until the last swap the old summary still counts them. No command does this yet.

## Retention classes
An entry may say for how many days its rows are kept. A first merge sorts rows into such classes, nothing mixes two afterwards, and the leader drops a class's day, with all
that is derived from it, in one version. So queries need know nothing of classes, at the price that rows stay visible to the end of their day and through the grace.
A first merge decodes its inputs once for each class. **No setting gives a compactor rules yet,** so only tests have classes.

## Under faults
The checker can delete up to 60% of all derived objects for good, while the bucket throttles and compactors stall or die ([docs/checker.md](../docs/checker.md)). Two runs of 15 faults passed.
Two bugs were planted, for one run each. It caught the last swap dropping the new summaries. It **missed** new summaries being shown before that swap, which is wrong only for moments.
For rollups, a test in `compact` checks the counts after every job.

## Known limits
- **A dense day's oldest objects span the day,** so losing one of those still reads the day, though it rewrites nothing and delays nothing. Only redundancy can
  cure that. Hourly copies would double the index. Parity over each 16 parts would add 6%, and repair any one from the other 15. Neither is built.
- A thin stream of thousands of services gains little: at 25,000 records a second, `wide`'s summaries were 77 bytes a row as built, before any merge.
- A second loss among the same day's rollups or summaries starts their replacement again.
- Sources are not merged until they have been read.

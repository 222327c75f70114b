# A column of templates

**The problem.** A search for a word decompressed every body that its filters left: 26 bytes fetched and 350 ns for each row, and 29% of all the CPU
that queries took on `dense`. Summaries spare that for whole periods. They do not for the newest half minute, for the edges of a window, or for finding rows.

A body's *template* is the body with its numbers and ids masked. It tells exactly whether a row has a word, a phrase of words, or `status 503`, and
a row group of 16,384 rows has about 1,600 distinct ones. The question was how to store them without storing the text twice.

## The options

Bytes a log, for bodies alone, compressed a row group at a time. The generated logs are `dense`'s, of which a quarter are an access log.
The real ones are those of [lifelike-benchmarks.md](lifelike-benchmarks.md), 60,000 to 173,000 lines each.

| | generated | TrainTicket | nova-compute | neutron-server | nova-api |
|---|--:|--:|--:|--:|--:|
| as before: in order of time, pages of 4,096, zstd 3 | 27.9 | 18.1 | 17.9 | 21.2 | 22.5 |
| bodies in a dictionary that is sorted by template | **25.0** | 26.3 | 19.5 | 21.7 | 29.7 |
| **in order of time, pages of 8,192, no match under 6 bytes** | 26.3 | 17.5 | 16.4 | 19.9 | 21.8 |
| **and a column of templates beside them** | +3.5 | +0.3 | +1.8 | +1.4 | +0.9 |

**The sorted dictionary looked like the answer, and won only on our own data.** Parquet lets a dictionary be in any order, so the body's codes would have been the
template column, the first body of each template its text, and the file smaller than before. But real lines carry the id of their request, and
its other lines are near in time, not in template. Sorting them apart makes each pay for the id again. It was measured by compressing pages, and not built.

So the column is a plain dictionary of templates, sorted, which saves 0.5 of its 4.0 bytes. Two things were left out of it:

- **The stamps of slots,** which say what classes and lengths of token each has hidden. A phrase that starts with a word is masked alike wherever it occurs, so
  masking the phrase itself settles `status 503`. Stamps would help only with bare numbers, which nearly every template may hide anyway.
- **Row groups whose templates are over a quarter of their bodies,** as in an access log. Masking stops after 2,048 rows there.

Giving rare templates a NULL would have halved the column, and made it useless: every page has a rare row, so every page would be read.

## What it costs

Masking is about 200 ns a row, in the first merge. A row group's filter of words was 330 ns a row in every merge, and is now made from the distinct
templates. So a first merge takes about what it did: 2.6 µs a log against 2.4 on `dense`, and 3.3 against 3.5 on `wide`.
A token that can be masked, such as `dead`, is no longer in that filter.

The guess was that masking once would make summaries cheap too. It does not: they count numbers such as `503` row by row, and so read every body anyway.

Its bytes are 6% of a generated record, and are most of why `dense` is just over its aim ([summary-cost.md](summary-cost.md)). On the real logs it is a tenth to
a half of that.

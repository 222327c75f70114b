# One ledger of stored copies

## The problem

A block may hold the same record several times, and all of them are meant. If part of that block is a retry, only as many copies may be left out as are stored.
That went wrong four times past the id window. The [first](bugs/fixed/N-one-row-cancels-two-logs-without-a-time.md) [two](bugs/fixed/N-a-copy-is-spent-on-a-twin-that-is-kept.md) were mended one by one. The property test then failed twice more in 17.5M cases, or in one run of `make test` in 1,750:

| stored, and then its ids expire | sent | what happened |
|---|---|---|
| `key:span \| b span` | `key:span span b span` | Two rows cancelled the first two spans, and the pair `b span` the third, with a plain 200 |
| `a e d \| a e b` | `e d a e b` | One `e` is stored, but it begins two known pairs, which were taken for two copies |

## Two wrong guesses

**That it took the id window.** Both also happen by ids alone, at any age: store `b span` and send `span b span`. The property test excused whatever ids left out, so it could not see that.

**That the copies only had to be handed out more carefully.** In the second case the count itself was wrong. A line counted as stored as often as it began a known pair. But a copy that is left out gets the pairs of its new neighbours too, so one row can lie under any number of them.
Only the occurrences of one and the same pair are numbered, and only they can be counted.

## The design

No rule leaves a row out any more. The ids of requests, blocks, names and pairs, and equal stored rows, each only *claim* rows and *show* a least number of stored copies. `dedup/src/ledger.rs` takes the greatest number for each record of a block, and grants that many claims.
Flushes, adoptions and recoveries all use it. A new rule cannot spend a copy twice. It can only be wrong by itself, which is easier to check:

| evidence | copies that it shows | why |
|---|---|---|
| The id of a request, a block or a name | one for each of its rows | Those rows were stored or had a copy when it was committed |
| *n* occurrences of one pair | *n* of each log, or *n* + 1 if the two are equal | A committed block had that many |
| Stored rows, and rows kept earlier in the batch | their sum | They are different rows |
| In a recovery, other files' rows under the same ids | the number of different ones | Each now has a number, where it had a flag |

| option for a log that its block repeats under different pairs | outcome |
|---|---|
| Add the pairs up, as before | Loses records |
| Keep every copy that pairs do not show | Doubles such logs in plain cut retries |
| An id for each later copy | Not built. It changes stored files, knows nothing of older data, and cannot count copies that came in separate pieces |
| **Count the stored rows, at any age** | Chosen. It is exact, and reads only for a block that has such a log under a stored pair and is not itself stored |

## What it gains and costs

One node of each build got 200 random blocks for each row, once. A block had 8 to 40 logs of eight texts, five to each nanosecond, and was cut in three. The figures are the blocks that ended with too few copies of some log, and with too many.

| tries | before | the first version |
|---|--:|--:|
| whole, then cut | 0; 12 | 0; 7 |
| cut, then whole | 1; 53 | 0; 17 |
| the middle piece, then whole | 0; 8 | 0; 7 |
| cut, then cut again | 3; 65 | 2; 36 |
| whole, then cut, with one text that has no time | 0; 17 | 0; 106 |
| cut, then whole, with the same | 1; 70 | 0; 148 |

In just two blocks, both cuts made [pieces that look like each other's retries](bugs/N-one-stored-line-cancels-two.md#still-open), which no rule can tell apart.

**The cost is in the last two rows.** A log with neither a time nor an observed time is stamped on arrival, so its rows cannot be found and counted. Its repeats in a cut retry are now kept.
`a_repeated_log_without_a_time_is_kept_where_ids_cannot_count_it` has two stores that know the same pairs, and hold one copy and two. An id for each later copy would mend the first of those rows, but not the second.

**That version went too far.** It dropped the old count altogether, so an unrelated equal row let the two pairs of one stored `x a y` cancel two `a`s, with a plain 200. The property test found that about once in 600,000 cases.
The old count is back as a limit on what pairs may claim (`spare_surplus`), and the ledger can only lower it. The table was not measured again. The fall of doubles in its first four rows is probably gone.

An ingester also holds 8 more bytes for each log without a uid, and a recovery 4 in place of 1 for each place under an id. CPU time was not measured. A batch without a stored id does not reach the ledger.

The property test now holds ids to the stored count as well. The final version passed 28M cases.

The simulation's story with accidents failed once, though each of its 1,000 seeds passed. It forbids any search for rows where no id expires, and 11 seeds now count a repeated log. That count has become an event of its own.

## Three other questions of identity

**A reused `Idempotency-Key`.** Release 0.1 let several requests share a key, and the manual had since come to forbid that. It no longer does, since the silent loss above is gone.
[What is left](id-window.md#a-key-that-is-used-twice) past the window is counted in `partial_success`.

**A bulk request with one `_id`.** Sent again unchanged, it was a retry as a whole. But in Elasticsearch an `_id` means "replace", so a script may well send one fixed document beside each new `tick`. That history has the same bytes as a retry, and on this route doubt keeps the record.
So an `_id` now vouches only for its own document, and the others need certain times of their own. A true retry of such a mixed request doubles those that have none.

**A uid under a service that Kubernetes' attributes give, across an upgrade.** No safe fix was found. Release 0.1 hashes such a log with no service at all, and so does every id around it, unless a log without a uid is in the same request.
So its ids are the same whether deployment A stored the log or deployment B did. A new node that honoured them would drop B's log as A's retry, and one that wrote them would make old nodes do so.
Rows could decide it for a retry that reaches a new node, but nothing can for one that reaches an old node. The double stays.

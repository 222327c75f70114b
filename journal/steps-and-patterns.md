# Steps, patterns and relations within one scan

## The problem

Anything beyond a filter needed SQL: a count by host, a number inside a message, the traces with a slow call. And a page of 300 errors
does not say that they are four messages.

## Steps are folded, not run

| option | |
|---|---|
| Compile each step to a nested `SELECT` | Any order of steps works. But a parsed field is then worked out above the scan, so every body travels to one node, and a search becomes SQL that must be sandboxed |
| An operator for each step | A second engine |
| **Fold them into one `ScanRequest`** | `parse` names a scalar, `where` joins the predicate, `stats` is the output. Pruning, rollups and fan-out apply unchanged |

Folding needs one more scalar, `Extract`. Its price is that a few orders are refused with a message: a second `stats`, and a filter or a
sort after a `limit` on rows. The options were not timed against each other.

## A pattern must be a predicate

A click on a pattern has to show exactly the rows that were counted. Drain and its kind cannot promise that: a line's group depends on the
lines before it. So masking is a function of one message, which a scan can group by and test, and only merging looks at the whole result.

- On 16 labelled systems, masking tokens had a grouping accuracy of 0.65, masking whole words 0.80, and that followed by merging where one
  position has three values 0.84. The first version was the last of those, with changes that seemed obviously good. [They were not](#accuracy).
- Merged patterns overlap, in 10 of those 16 systems. Each text goes to the pattern that matches most, and the others' searches exclude it.
  Refusing to merge on any overlap is simpler, but one shared text would then leave a hundred users as a hundred patterns.
- A regular expression on the raw body could stand for a pattern, with no new scalar. It is unreadable in the search box, and cannot say
  "long words are values" within the size allowed for one.

### Accuracy

A line is right if its group has all the lines of its statement and no other. Nine other logs were used, 1,000 or 2,000 lines of each, without
their headers. TrainTicket's and Google Drive's lines name their statement. I labelled the rest by rules written from reading them, so those labels are one
person's, and the rules below were chosen on these same logs.

| | auth.log (3 hosts) | Kafka (3 logs) | Redis | Drive | TrainTicket | mean | with headers |
|---|--:|--:|--:|--:|--:|--:|--:|
| the method that has 0.84 on the 16 systems | 0.54 | 0.71 | 1.00 | 0.64 | 0.47 | 0.65 | 0.59 |
| the first version | 0.56 | 0.55 | 1.00 | 0.64 | 0.54 | 0.61 | 0.58 |
| **now** | 0.72 | 0.87 | 1.00 | 0.79 | 0.59 | **0.79** | **0.74** |

- Cutting words at commas was the mistake: `[orders,3]` became a pattern for each topic. Undoing it gave 0.05.
- Hiding the dumps of objects gave the most, about 0.1. Their length varies, which no merging of one word can mend.
- Letting two names make a slot, where plain words need three, gave 0.03. Hiding every path, or every value after `=`, gave 0.01 at most, and is not done.
- What is still wrong is mostly an empty value, which changes the number of words, and statements that print the very same words.
- An Apache access log of 10,000 lines has 511 patterns, and had 940. User agents still split it.

`crates/patterns/tests/real_logs.rs` measures TrainTicket.

### From templates

A summary's template hides tokens, and a pattern hides whole words, so a pattern can be worked out from a template if masking never depends on
what a slot hid. That took three changes: templates keep their case, patterns drop colour codes and fold other alphabets as templates do, and no
rule looks at a length in bytes. A property test holds the two together. A pattern also masks to itself, so it stands in for the body, and the
request's own formulas run on it unchanged. Lower-case templates would have needed a second query, to find a spelling for each pattern.

Errors are the exception. Their patterns among 3,000 services meant masking every template of every service, which ran out of memory, so they are
read from rows, where they lie apart.

### Millions of rows

On `dense` a service's two hours, 15M rows, have so many rare texts that grouping them by step took more memory than the node had, from summaries
or not. Listing only the commonest texts, unmerged, would have needed the same groups first. So beyond a million rows the patterns are found in a
sample and then counted in all rows, by a key that is the first of them to match. That bounds the groups, and a merged pattern's count is
exact even for words that the sample never had. What is lost is a pattern that is both rare and no error.

## Relations become lists of ids

`in_trace:` is a semi-join, and a scan has none. The node first finds the traces, from whichever side has at most 20,000 rows, and the search
then tests ids. Every route gets relations that way, including `stats` and patterns.

Where both sides are large, the first version refused beyond 250,000 ids and showed nothing until the end.

| option | |
|---|---|
| Answer each piece of the range, and add up the answers | Percentiles and distinct counts cannot be added |
| **Chain the pieces' partial results into one scan** | Every measure merges as it does across nodes, and previews come free. A page of rows stops after a piece or two |
| Cut by trace id and not by time | Fewer passes where the spans' side is much the smaller, but every pass reads the whole range, and rows come in no order. Not built |

A piece ends after so many rows and not after so much time, so its list has a bound at any rate. Its price is that each looks for spans 15 minutes
to either side. Counting all 20M spans of 50 s of the whole company by `in_trace:(status:error)` did not end in a minute; one service's took 2.6 to 6 s.

## Pasted text

`shard=3` was read as a field, and found nothing in a body. Looking in both for every `name:value` would make each field test read bodies.
So only the two shapes that logs are full of look in both: `name=value`, and `host:port`. For the rest, `/hints` tries the quoted form
when a search is empty. Hints are a route of their own, so that a script's or an alert's empty search costs no more than before.

## How `/difference` samples

It proposes values from about 5,000 rows of each side, and then counts them in all rows. So the `rows` and `total` of `selection` and `baseline` are exact. The sample is the same each time, and includes the 20 most common lines of each side.

Beyond 250,000 matches it is drawn from the ends of up to 12 slices of each range, and can miss a short burst. Beyond 5 million matches in over 40 services, only the four that grew most and the four busiest are examined, and `shortlist` names them.

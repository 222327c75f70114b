# Members of lists and maps, without losing the shortcuts

**The problem.** A list or a map is stored as one JSON text. So `user.plan:gold` and `http.request.header.x-tenant:acme` found nothing, and their negations
excluded nothing. OpenTelemetry makes every captured header a list, so this is no corner.

Looking into the JSON is easy. The trouble is that *any* field may now be a list, or lie in a map under any start of its name, and two shortcuts then lie:

| shortcut | what it knows | what it would say |
|---|---|---|
| a summary's counts by term | rows with `roles` = `["a","b"]`, as one value | no row has `roles` = `a` |
| the index | a resource's whole value | no service has that value |

Ids in an attribute's JSON were indexed all along, so look-ups by id needed nothing. A summary's shapes keep values as text, so a test of members can be put to them.

## Options

| | why not |
|---|---|
| Flatten at ingest | Changes what SQL shows, and does nothing for stored files |
| Raise the version of tokens, and index members | Every index and summary is derived again at the first search, and every old file loses its word filters until it is merged. Old and new nodes would each call the other's objects outdated |
| Write a marker term and a marker key beside each nested value | Each start of a dotted name is another look-up in every object, for every search, for good. Old objects still need a flag |
| Scan a field's values for those that begin with `[` | Needs no new bytes, but values are sorted by length first: up to two more blocks for each length, for good |
| A set of nested keys in the footers of indexes and summaries | No more reads, but the plan would have to change for each tile, after it has begun |
| **A set of nested keys in each data file's entry** | Chosen |

None of the others was built: they were rejected by counting reads.

## The design

A test of members is a predicate of its own, `HasMember`, and stands *beside* the old tests in an `OR`. Before a scan starts, the node that was asked walks the entries
in the range. If none lists a key that could hold the members, the test is dropped, and what is left is the very request that was run before, with its
term look-ups and cached aggregates. Otherwise the test stays, and has no term, so the existing three-valued logic says "maybe" and asks the shapes, then the rows.
No summary or index changed, and an entry without the set reads as "any key". An old leader or compactor that drops the field thus only costs time, and it needs no feature level.

- **Peers do not narrow a request.** They have another snapshot. They get it narrowed.
- **A Bloom filter of 64 bits was my first thought for the set.** A hundred header names fill it, and then every search in the store is slow. Sorted 16-bit hashes cost three bytes a key, and collide once in 650 for a hundred keys.
- **Text that is JSON counts as a list or a map.** The types are in another column, and a user sees no difference between the two.
- **A row is in one group.** `stats by` a list of several gives the list as its key, so that counts add up to the rows. `/values` and `/fields` count each member, since a click on one filters by it. Unnesting in `stats` is not built.
- **An old peer refuses the new predicate,** as an unknown variant. With a released leader and peer beside a new node, every such task was taken back, and six kinds of count over files of both releases were right.

## What it costs

384,000 logs of 40 services in two minutes, summarized; each search on a cold node, with an S3 stand-in. Requests and bytes read:

| search | the release, its own files | now, new files | now, the release's files |
|---|---|---|---|
| count of `http.route:/s7/r3` | 4; 25,176 | 4; 25,176 | 6; 96,463 |
| count of `k8s.pod.name:s7-pod-1` | 4; 14,905 | 4; 14,905 | 6; 202,452 |
| its newest 100 rows | 4; 79,534 | 4; 79,538 | 12; 3,417,068 |
| the newest 100 of a word | 11; 3,416,782 | 11; 3,416,786 | 11; 3,416,782 |

So field searches over old files are dearer until those expire, and more so with more services. That is the price of "absent means maybe". A merge does not heal them, since it copies row groups unread.

**Left open.** A job could fill the set in for old files, by reading their attributes once. The walk over entries has since given way to [a union for each partition](planning.md).
The set is for a whole file, so one service's list makes that key dearer for all services. The time that a flush spends on finding nested values was not measured.

## After `parse json`

A key that hides a column was not looked into, and a list of one stayed a list. Both now take the members of the *value that was parsed*. Taking those of the line, as `body.host` does,
would have turned a repeated key, which loggers do write, into a list of its values. `level` and `body` keep their own rules: a list of several levels spells none, and a body is searched for words.

## `*:`

It is a test of members too, with the path `*`. I included the resource, the scope and events, though "any attribute" could be read as the row's own:
whoever asks "did we log this?" is worse off for a miss than for a hit. An event's time is left out, or a pattern for card numbers would match every span with an event.
Values are gathered and searched together, since a regular expression must stay interruptible. My first design replayed the verdicts in order on a second pass, which is wrong:
the reader stops at a row's first hit. The second pass looks each value up in the set of hits.

Plain names do not look into events, but for `exception.*`. Summaries know only *whether* a span has events, so every span search would have had to scan those. `events.` and a hint lead there.

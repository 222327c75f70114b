# Encodings that can grow

**The problem.** Catalog rows, footers and calls between nodes were postcard, which is positional: bytes mean something only to a
reader with exactly the writer's fields, in its order. A footer listed a row group's chunks by position too. So one new field or
column made every stored object unreadable, and two releases could never share a cluster. A newer index was even taken for a
damaged one, and had its whole day rebuilt.

## The options

About 45 types are stored or sent, and they are the types that the logic works on: they hold `Arc`s, newtypes, durations, and enums
whose variants have fields.

| | what a new field costs its author | against it |
|---|---|---|
| `prost`'s derive | a field in the type, one in its twin, and a line in each of two conversions | The derive takes none of the above, so nearly every type needs a twin. A forgotten conversion loses data without a word |
| serde, with names as tags (JSON, CBOR) | a field, with `#[serde(default)]` | Names would be most of a catalog entry, and renaming a field would change the format |
| `bilrost` | an attribute | It is like Protocol Buffers but is not, so no other tool reads it. Judged from its description, and not built |
| **macros over `prost`'s primitives** | one number, in a list beside the type | 500 lines of our own, on a module that `prost` keeps out of its documentation |

The last was chosen. A field without a number does not compile, and the catalog's logic did not change at all. A property test
holds the bytes equal to those of `prost`'s derive, so we could still move to it, or to a `.proto` file.

The lease and the cluster manifest stay JSON. They are tagged already, they are tiny, and an operator reads them with `cat`.

## Footers

A footer has thousands of chunks and segments, and a message for each would repeat every key. They are stored as a packed list for
each field, and only chunks that have values are listed. For a file of 790,000 logs of 3,000 services the footer went from 90 kB
to 77 kB, although it now names its columns. Opening it takes 0.53 to 0.84 ms, against 0.42 to 0.49 before; for four services,
0.12 to 0.14 against 0.10 to 0.13. Footers are cached, so that is paid once for each file.

## What an older release does with a newer object

Skipping what it does not know is right for a query, but not for a merge: the output would lack the column, and the inputs are then
deleted. So a merge refuses a file that has values in an unknown column.

Unknown fields are not carried along. An older compactor that sent back an entry without its new fields would be told that its inputs
are gone, which is safe, but it would never finish. So a new field of an entry must stay empty until every node knows it.

## What each object holds

As of format 7.

| in the store | what it is | its version |
|---|---|---|
| `cluster/charter.json` | the *manifest*: the settings, and the nodes' secret | `format`, which stands for the whole store |
| `catalog/` | SlateDB, whose rows are Protocol Buffers: files, the newest ids, the top of the list of `ids/`, and outcomes. A checksum follows each of its manifests | the store's; SlateDB versions its own files |
| `catalog/store/` | a copy of the manifest, under the store's id | the same |
| `cluster/`, the rest | the leader's lease, the newest version of the catalog and that of the last recovery, sign-outs, one for each restore that ends all earlier sessions, the audit events of changes that are under way and those that a stopping node could not store, as OTLP, the syslog that a stopping node could not store, and the unknown objects that are waiting out the grace period | the store's |
| `catalog/generations/` | after a recovery: an empty object, named by a version, which says that SlateDB is in `catalog/recovered-<version>/` | the store's |
| `checkpoints/`, and a copy in `spare/` | the live files at one version, the settings, the history of leaders and the top of the list of `ids/`; saved before each round of deletions. Those of a recovery, and of early releases, also have ids that are not under `ids/` yet | its first byte |
| `backup/` | only in a backup: `<number>.snapshot` has the catalog's head, live files and ids, the contents of `saved/`, `alerts/`, the sign-outs and the audit events of changes that are under way, and a checksum. The empty `<version>.begun` is written before any object of that version is copied | the store's |
| `watermark/` | the *high-water mark*: an empty object, named by a version that was acknowledged and by the leader that wrote it | the store's |
| `commits/` | a copy of the last commit, for recoveries. It has that commit's operations, the retention and other settings, the number of records, the latest time with which a log may have been stamped, and the live data files that are in no checkpoint. If those files are many, a few earlier copies stay and name the rest. A recovery's commit is marked as one, and names the files that it could not read | the store's |
| `data/commits/` | the same, for a version that adds a file with a row that has no identity. The newest stays until such files are merged. It is in place of the copy in `commits/`. Stores at level 0 have both | the store's |
| `data/` | Parquet, with a footer of ours. A merged file names its inputs, and some of the files that those came from. Each name here and under `ids/` contains a version of the catalog, and 24 bits of the id of the leader that wrote that version | the first byte of the footer |
| `damaged/` | a recovery's copies of the damaged data files that it left out, under their own paths | none |
| `unlisted/` | a marker for each data file that the catalog does not list and that can no longer be committed, under that file's name. It is written before each round of deletions, and by a recovery, and goes after its file. While there are markers, `unlisted/live` lists the data files that were live at some version, with a checksum. An ingester writes a marker that ends in `.abandoned` when it has refused those of the file's requests that have no id | the store's |
| `tombstones/` | one object for each purge: for each service, its records' times, the hashes of their contents and what their ids are made from. Also the ids of those that may state no time, and for each block of which any has one, 16 bytes for each record that mark its lines as they were sent. A recovery applies all that may have been committed | the first byte of the footer |
| `saved/` | the last ten revisions, and the last ten that differ, of each saved search, dashboard and alert rule, as JSON | the store's |
| `alerts/` | the states of alert rules, as JSON. At level 2 a tenant has up to sixteen objects, by the hash of a rule's name, and a `backlog-*` for each hundred finished alerts that wait for a receiver beyond what memory holds. At level 1 it has one for each search, and query nodes move those after the upgrade | the store's |
| `log-keys/` | the keys with which `catalog/` encrypts the small data files that it holds. A purge deletes them, since SlateDB cannot be made to forget a value | the store's |
| `ids/` | the index of ids for deduplication, as a tree. Its leaves are *segments*, with pages of sorted ids, a Bloom filter and a footer. Its inner nodes are *lists*, whose footers describe segments or other lists. Segments are merged in levels, but those of levels 32 to 47 stay as they were written. A copy of its top only tells a new leader what to prefetch. From level 1 on, the footer of a segment of short-lived ids has its generation. That is a negated time, or a plain one if release 0.2 wrote it, and the segment then lasts as long as its rows | the first field of the footer |
| `id-copies/` | a second copy of each of those objects | the same |
| `probe/` | small objects by which a node reads the bucket's clock, tests its conditional PUTs, times its link, and proves that it shares the leader's bucket. Also the hash of each node's public key, and the *anchor*, whose modification time tells the store from a copy | the store's |
| `index/`, `rollup/`, `summary/`, `timeline/` | blocks, with a footer. An index's blocks also have headers, and lie where its catalog entry says that their keys belong. One whose entry does not say is read through its footer | the first byte of the footer; each kind has its own |

### Details that a reader of these objects must know

- A flushed file may end with row groups of its late rows, in which the order of services starts again.
- The catalog and the copy of a commit may name a flushed file in place of its ids, which are then in that file's lineage. With several shards of ids, bits 32 to 37 of a name under `ids/` give the shard.
- The last version of the catalog, and the copy of its commit, may hold the bytes of small data files that were uploaded beside them. A new leader or a recovery uploads any that the bucket lacks.
- The head's row begins with a zero byte, but at level 0, so that a release without levels cannot decode it.
- A checkpoint from below level 2 does not say which ids of blocks and pairs may have expired, so a recovery takes it that any may have.

A data file's footer and its catalog entry list the hashes of up to 256 keys that hold a list or a map. Without that list any key may, so a search for a field looks for members under each.
A summary of logs counts the rows whose times are not whole seconds, and likewise for each resolution. Without those counts, any of its rows may have such a time.

A summary notes which letters each template's numbers and ids had. Without that note, a regular expression reads the bodies of its times, until they expire.

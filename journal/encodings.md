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

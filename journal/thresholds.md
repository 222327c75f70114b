# Testing the code behind thresholds

[QY2](bugs/fixed/QY2-the-window-counts-rows-in-the-wrong-group.md) was a wrong count that began at 131,072 groups. The random comparisons with a plain engine had run thousands of queries against that code, and none could have found it: their data has a few thousand groups. The scan has about sixty such sizes, at which it flushes, batches, gives up a shortcut or takes another.

## Options

| way | why not |
|---|---|
| Larger data | One test for one threshold takes 2 s. Some need gigabytes, and combinations are out of reach |
| A struct of limits in `Resources` | Sixty fields, far from the comments that explain them, and passed into functions that have no other use for it |
| A Cargo feature that makes them small | The tests and the server would compile everything above `scan` twice, and tests of cost need the real values |
| **A `Threshold` type, which a thread-local seed shrinks** | Taken. A test starts its own runtime, so other tests in its process keep the real values |

A seed shrinks about half of them, each to a random power of its value between 0 and 1/2. Shrinking all at once would hide most: a shortcut that is given up at once never reaches its later thresholds.

## What it found

Three of the first sixteen runs hung. `add_some` in `aggregate/rollups.rs` took a block only while its sums were under their limit, so a limit below the size of *empty* sums made no progress. That cannot happen at 2 MiB. It now always takes one block.
No wrong answer was found beyond QY2.

## Not covered

- Limits in `plan`, `summary`, `window` and `format`, of which several shape what is stored.
- Limits that refuse a query, and those on concurrency.
- Paging, Jaeger's searches and purged rows, whose tests do not run with shrunk thresholds yet.

`make test` runs three seeds. `STRATUM_QUERY_SEEDS` asks for more. A threshold's line in its file is part of what the seed hashes, so an edit can change which ones shrink.

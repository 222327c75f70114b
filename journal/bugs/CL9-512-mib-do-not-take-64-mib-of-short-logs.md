# CL9: 512 MiB do not take 64 MiB of short logs

- **State:** partly fixed
- **Found by:** a tester of c796b1d
- **Test:** `overload::a_node_of_512_mib_takes_64_mib_of_short_logs`, `a_node_of_512_mib_takes_64_mib_of_short_logs_in_one_block`, `a_node_of_512_mib_takes_shorter_ones_in_a_large_block_and_a_small_one`; open: `known_issue_a_node_of_512_mib_takes_a_million_in_a_large_block_and_a_small_one`

## How it showed

An idle node refused 560,000 logs of 120 bytes for good, with a 413, though the reference said that 512 MiB is enough for 64 MiB of ordinary records.

## Cause

A request's bytes, rows and ids are held at once, and the last two take about 400 bytes for each record however short it is. The lists of ids also doubled their room as they grew.

## Fix

Those lists keep little spare room, so that request fits. A block is held a second time until it ends, so the last block gets its ids only once the request's bytes are freed. The same logs then fit as one block too, with a peak of 362 MiB.

Rows are built in parts, and a part ended when it passed 4 MiB, which was just as its columns had doubled. So they were half empty. It now ends when they are full. Each of these was sent twice, and stored once:

| 64 MiB of | the node's peak in MiB, in blocks of 512 | in a large block and a small one |
|---|--:|--:|
| 559,000 logs | 342 | 392 |
| 730,000 logs | 384 | 425 |
| 916,000 spans | 441 | 460 |
| 1,090,000 logs | 498 | a 413 |

## Still open

About a million records do not fit if nearly all are in one block that is not the last. A request is committed whole, so its rows and ids must be held at once.
To lend it more would take the node past `--memory`, as the last row shows. Not tried: to free the request as it is decoded. The 413 says to send smaller batches, but OTLP clients drop the batch.

## Evidence

The request of short logs gets a 413 from the server of c796b1d. As one block it was a known issue of 79a50df. The server of 831e09a gives the 730,000 a 413.

## Review

The reference had been narrowed to 500,000 records, though nothing shows that the promise cannot be kept. It states the promise again, and points here.
Another engineer sent 63 MiB in twelve shapes, with records of 40 bytes to 1 MB, to a node of 512 MiB and then to one of 831e09a beside it. Their replies agreed, and each record was stored once. The new node peaked at 442 MiB.

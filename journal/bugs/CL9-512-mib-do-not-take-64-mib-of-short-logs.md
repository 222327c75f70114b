# CL9: 512 MiB do not take 64 MiB of short logs

- **State:** partly fixed
- **Found by:** a tester of c796b1d
- **Test:** `overload::a_node_of_512_mib_takes_64_mib_of_short_logs`, `a_node_of_512_mib_takes_64_mib_of_short_logs_in_one_block`; open: `known_issue_a_node_of_512_mib_takes_them_in_a_large_block_and_a_small_one`

## How it showed

An idle node refused 560,000 logs of 120 bytes for good, with a 413, though the reference said that 512 MiB is enough for 64 MiB of ordinary records.

## Cause

A request's bytes, rows and ids are held at once, and the last two take about 400 bytes for each record however short it is. The lists of ids also doubled their room as they grew.

## Fix

Those lists keep little spare room, so that request fits. A block is held a second time until it ends, so the last block gets its ids only once the request's bytes are freed. The same logs then fit as one block too, with a peak of 362 MiB.

## Still open

They do not fit if nearly all are in one block that is not the last. Nor do 730,000 logs of 92 bytes, in any blocks. A request is committed whole, so its rows and ids must be held at once.
Not tried: to free the request as it is decoded, which would gain a fifth at most, and to lend it more, which could take the node past `--memory`. The 413 says to send smaller batches, but OTLP clients drop the batch.

## Evidence

The request of short logs gets a 413 from the server of c796b1d. As one block it was a known issue of 79a50df.

## Review

The reference had been narrowed to 500,000 records, though nothing shows that the promise cannot be kept. It states the promise again, and points here.

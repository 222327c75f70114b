# CL9: 512 MiB do not take 64 MiB of short logs

- **State:** partly fixed
- **Found by:** a tester of c796b1d
- **Test:** `overload::known_issue_a_node_of_512_mib_takes_64_mib_of_short_logs_in_one_block`, `overload::a_node_of_512_mib_takes_64_mib_of_short_logs`

## How it showed

An idle node refused 560,000 logs of 120 bytes for good, with a 413, though the reference said that 512 MiB is enough for 64 MiB of ordinary records.

## Cause

A request's bytes, rows and ids are held at once, and the last two take about 400 bytes for each record however short it is. The lists of ids also doubled their room as they grew.

## Fix

Those lists keep little spare room, so that request fits.

## Still open

The same logs do not fit if they all have one resource, since a block is held a second time until it ends. That needs narrower rows, or a decoder that frees the request as it goes. Neither was tried. The 413 says to send smaller batches, but OTLP clients drop the batch.

## Evidence

The request of short logs gets a 413 from the server of c796b1d.

## Review

The reference had been narrowed to 500,000 records, though nothing shows that the promise cannot be kept. It states the promise again, and points here.

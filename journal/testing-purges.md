# An independent test of purges and retention rules

The promises came from docs/retention.md. Two nodes ran on an S3 stand-in with `--id-window 0s`, and a script kept a model of every record that was acked.

It sent 9,300 logs, aged from nothing to five days, in threes that share a nanosecond and a service. Five secrets lay in a body as an id and as a plain word, in an attribute's value, in an attribute's *key*, and in the resource.
Each was purged in turn, between further writes. A node was killed during one purge and paused during another, and two purges overlapped.

| promise | how it was judged |
|---|---|
| A dry run's count, and a preview of rules, are exact | against the model |
| Once `removed`, no answer has the records, and no other record is lost | every row, eight counts by service, and patterns, fields and values, at each of 11 stages |
| A retry brings nothing back | every request was sent again, and once more after a recovery |
| Rules hide at once, the first that matches decides, and undoing them brings all back | three rules, by service, tenant and level |
| Another tenant keeps its rows, and cannot see the purge | |
| Once `erased`, nothing has the value | every object, cache file and log was searched, as it is and within each zstd frame. A control text was found |
| `stratum recover` brings nothing back | with `catalog/` deleted |

All held, in two runs. The second had the audit trail and the slow-query log on for every query, and sent every scan through the window and to the peer.

**Not tried:** spans, the command and the web UI, expiry after the grace, backups, outages of the bucket, stores with shards of ids, and any real load.

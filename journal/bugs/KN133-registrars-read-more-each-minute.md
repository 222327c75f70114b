# KN133: At the full rate the registrars read more each minute

- **State:** open
- **Test:** none; [half an hour on real machines](../half-an-hour.md#the-half-hour)

With one record in 200 up to an hour late, the registrars made 170 GETs a second in the first minute, and 4,300 in the 22nd, of 415 MB. That is $4,500 a month, and it had not levelled. The median ack rose from 634 to 726 ms in the first 15 minutes, presumably for that reason.

A late record is looked up in the segments of its own time, whose filters soon outgrow the cache. Each shard gets an eighth of its node's memory for ids, since one node may come to have all eight. So five nodes of `--memory 8GiB` cached 1.8 GB between them, and each used about 1 GB.

It should level once the lateness is covered, after an hour (guessed). More `--memory` was not tried. Dividing a node's memory among the shards that it really has would give each four to eight times as much.

# P05: Writes have no reply in 20 s while leaders come and go

- **State:** fixed
- **Test:** `simulation::sickness::a_write_that_finds_no_leader_is_refused_before_its_sender_gives_up`

## How it showed

While leaders were paused and the bucket ignored conditions, 212 writes had no reply within 20 s. By then the SDKs have given up.

## Cause

A flush asked about its ids for up to 30 s, and then tried to commit for up to 20 s. A write was refused sooner only if its node was worse off than its peers, which no node is when none leads.

## Fix

A write gets a 503 once it has spent 8 s in all without a leader that answers. The run that showed it was repeated once, and no write went without a reply for 20 s.

## Cost

A write that would have outlasted a longer gap between leaders is now refused, and its sender must retry.

## Review

The [outside check](../../outside-checks.md) found another case: behind a leader that answered but could not commit, one write had no reply in 20 s, and 44 had theirs after 12 to 20 s. The timeouts of a flush's steps add up.
So every write now gets a 503 once 17 s and the flush interval have passed since it was decoded, whatever it waits for (`ingest::tests::flushes::a_write_whose_flush_is_stuck_is_refused_within_twenty_seconds`). Its rows may still be stored, as after any timeout.

Another engineer slowed uploads until none could end in time, and sent 100 logs twice, with an identity and without. Each first try had its 503 after about 17.5 s. Once the bucket was quick again, a third try was acknowledged, and each log was stored once.
The limit has a cost, which was read and not run: a client that would wait longer now retries a commit that ends after 17 s, which doubles logs that have no identity.
[Such a commit is now withdrawn](N-a-refused-write-is-committed-later.md), unless an attempt that had left is applied.

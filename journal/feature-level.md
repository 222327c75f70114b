# The feature level, and where rolling upgrades begin

## The problem

Until 9246220c a release raised the store's format as its first node started. That had three faults, all found by reading.

- **There was no way back.** One new node, started by mistake, shut the old release out for good.
- **It stopped no running node.** The format is read only at a start. An old standby would still take over, and would write the head without the fields that it did not know.
- **Each change brought its own flag** for mixed clusters (`tags_files`, `names_holders`, `former_ids_before`, `has_legacy_ids`), and code on both sides of it.

What comes next cannot be made harmless to old nodes by a flag. An old query node would ignore a purge, and an old leader would drop it.

## The design

One number in the head, raised by `stratum upgrade`. Kafka's `metadata.version` and CockroachDB's cluster version work so. `catalog/src/state/level.rs` lists the four ways in which an old node is shut out.
The hard part is that 9246220c cannot be changed, so each way must use something that it does already.

| question | chosen | also considered |
|---|---|---|
| Who raises it | An operator | The leader, once all members are new. It forgets a silent node in 4 s, so a pause would end the chance of a rollback. The list of members is now only a courtesy, by which the command names old nodes |
| How an old node is kept from leading | The head's row begins with a zero byte, which begins no protobuf message | A known field with another wire type does the same, but reuses a number. Under another key, the old node would advise `stratum recover`. A lease that it cannot parse would stop it sooner, but it would then never find the leader, and go on answering stale for 45 s |
| How it is kept from answering | Its calls get `AnotherHistory`, on which it drops its replica | A plain refusal looks like an outage, and is answered from the old snapshot for `--stale-limit`. `AnotherHistory` alone would spin, since the old follower repeats that call without a pause. So a caller that knows no version gets a new reply, which it cannot decode, and waits |
| How it is kept from writing | Each operation states its sender's level, and the transaction checks it | A check of the call alone misses a commit that is queued behind the raise |
| The order | The manifest's format, then the head | The other way round, a kill in between leaves new bytes under an old format, and an old `stratum recover` would run on them. This way a kill only ends the rollback early |
| A recovery that finds no manifest and no current commit | The newest level | The checkpoint's, which may be from before the raise |

A later release needs none of the tricks: a level that it does not know fails to decode, with "upgrade Stratum".

## What it cannot do

- An old node that reaches no new one answers from before the raise, marked stale, for `--stale-limit`. That snapshot holds nothing that it misreads.
- An old standby can still take a free lease and fence the ledger before it finds that it cannot read it. That costs a takeover a few seconds, once a minute. Its refused calls count as company, or a lone leader would resign at its complaints.
- Its log gives wrong advice, of a restore and of damage. No row that it decodes has a variant, which is the only thing that makes it say "upgrade".

## What was deleted

Rolling upgrades now begin at 9246220c. All that only talked to earlier programs went: 1,270 lines with their tests, for 250 new ones. The rule was to keep whatever reads stored bytes, so stores of format 3 still open whole.

- Every record was hashed a second time for its legacy id, in every store, for ever. `Intake` and the OTLP decoder carried that digest.
- For two days after any recovery, logs were hashed a third time, for their former ids.
- The cost: a retry of what a format 3 release stored is doubled, and so is its uncommitted upload in a recovery without `commits/`.

Five things are still written, because 9246220c reads their absence as an older peer's: `tags_files`, `names_holders`, `former_ids_before`, the lock's `may_be_deposed` and the lease's `is_slow`. They can go when level 0 does.

## Checks

- `simulation::upgrades` strips the level from two nodes' calls, pauses them across the raise under load, and recovers with the manifest or the commits lost.
- `operation::upgrading` does it with the real binary of 9246220c, on a bucket and on a folder. Four senders repeat each batch at another node. Two nodes go to the new release, back and there again; an old standby, query node and ingester sleep through the raise. Each record was there once.
  Building that release from history would add nine minutes to the suite, so the test takes `STRATUM_OLD_BIN`, and is skipped without it.
- By hand, once, with generated logs and spans on the stand-in for S3, with its latencies and errors, and merges and deletions going on: three nodes went to the new release by SIGTERM, and back and there again by SIGKILL. `stratum upgrade` was refused while a fourth, old node ran, and succeeded while that was paused.
  It then answered nothing. All 10.8 million records were there by count, after 175 retries, and `verify` passed: the old release's after the rollback, and the new one's at the end. A first attempt proved less, since its load ended before the rollback.

Of the checks from outside, `cursors-from-before-the-upgrade-are-called-no-cursors` is ended on purpose: a cursor of e3ae1b8 now gets a 400, not a 410. It and the three others that need that release's binary were not run.

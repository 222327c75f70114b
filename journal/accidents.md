# Accidents

Commit 52141bb lost no record to crashes or partitions, but it believed three things without a second look: the bucket's clock, the
catalog, and the bucket's conditional PUTs. Tried from outside, each destroyed data:

| accident | what happened |
|---|---|
| `Last-Modified` 40 days ahead for five seconds | every record expired for good, and new ones were answered 200 and dropped |
| an older `catalog/` put back, as our own message advised | the collector deleted the newer files, logged nothing, and `verify` found no damage |
| `{"retention":"3d","level":"debug"}` | the whole store was shortened |
| conditions ignored after the start | records lost and doubled |
| `cluster/` deleted | a new secret, and two clusters |

What they share is that one wrong input led straight to something final. So now a decision that destroys either waits for `--grace`, or has a
second witness. Commit 35b1a09 has the cures, and [the guarantees](../docs/guarantees.md#no-accident-destroys-data) the promises. Of the
options below only those in bold were built, unless it says otherwise; their costs are computed at S3's list prices.

## The clock

A clock that is a week ahead and a store that was off for a week look the same to a starting leader. One must expire nothing, and the other must
take writes at once.

| option | why not |
|---|---|
| refuse a reading that is far from the last one | a store that was off never starts |
| let the nodes' wall clocks vote | on a folder they are the bucket's clock, and one NTP server moves them all. The leader's was later given a veto [on dropping](bugs/fixed/N-a-clock-that-is-wrong-for-two-graces.md), and a vote [that drops nothing](bugs/fixed/N-too-old-while-the-clock-is-behind.md) |
| let expiry gain a bounded amount on each reading or takeover | a crash loop ratchets it up, and records within the bound are still dropped |
| take the least reading of the last grace period | one reading in the past stops expiry, and a shorter retention, for a day |
| **keep two times, and let each decision take the one that keeps more** | chosen |

The cluster's own time is its uptime plus an offset, and a new offset is adopted once every reading for a grace period has agreed with it. It needs
no bound. The price is that expiry lags by however long nobody led in the last day, and that a laptop which runs Stratum for an hour a day
catches up after 24 days.

The same small type, `Delayed`, makes the second horizon. Queries hide rows before `expired_before`, which may fall again. Merges, the removal of
entries and the forgetting of ids go by `dropped_before`, the least `expired_before` of the last grace period. So nothing has to be brought back:
it never left. A trash folder would have needed a way to put files, indexes and rollups back together, and cannot hold the rows that a merge left out.
At 30 days' retention this stores 3.4% more.

Wrong guesses:

- I carried the oldest acceptable time on by each node's own clock, as before. The simulation's ten-minute outage showed a node with a fast clock
  turning away records that were still due. It now stands still between heartbeats.
- I let a new store start from the earlier of the bucket's clock and the machine's. With the bucket's 40 days *behind*, 6 runs in 1,000 called
  timely records too new. It now starts a day before both, which puts it in doubt either way.
- I let a query's `now` be the node's clock if it agreed with either of the two times. But the cluster's own lags after a day off, or once a wrong
  time has been believed, so with the bucket's 30 hours behind a search of the last hour found nothing. The catalog now also keeps the last time
  on which the bucket and a leader agreed, which only queries use.
- I meant to give SlateDB the cluster's time as well. It dates its garbage by `Last-Modified`, so after a week off it would have kept a day of its log,
  a million objects. From its source, a clock that is ahead only makes it collect sooner what its fences and watermarks already protect. That was read, not tested over hours.

## An older catalog

| witness | cost | misses |
|---|---|---|
| an object of its own, written each second | $13 a month | a restore that includes it |
| **the version in the lease** | nothing: it is written anyway | the same |
| **a standby's replica** | nothing | a cold start |
| **the names of data files, on a cold start** | one listing | a copy after which no file was named |
| a listing at every takeover | would double the time without acks | |

A name holds the version that its writer had last seen, which may be the copy's own. So a cold leader always writes one version first, and a copy
taken while no node ran is older than every later file.

The listing reads the 64 folders of `data/` at once, beside the ledger. With an almost empty catalog and the stand-in's usual latency, on a busy machine,
opening took 1.2 to 1.7 s with no files (four runs) and 4.0 to 4.9 s with 600,000 (three runs), for 2.5 to 3.1 s of CPU.

That left a hole. Copy an idle store's `catalog/` and `cluster/`, write one batch, and put both back: the lease is as old as the catalog, and the file's name holds the copy's own version.
The bucket is then exactly as it would be had the leader died between upload and commit. So no check can tell, unless something is written elsewhere *after* the commit.

| option | why not |
|---|---|
| write a witness before each ack | a third PUT in a row, 60 ms of a lone client's 150 |
| commit whatever flushed files a cold leader finds | right in both worlds, but doubles each unacknowledged request that has no identity, after every crash |
| **a high-water mark under a new name each time, just after the ack** | chosen: $2.60 a month under load, nothing idle. It leaves the last second before a crash of every node |

A node that had been paused since the copy was made also trusted its replica and skipped the listing. It now skips that only if a leader confirmed it in the last 20 s.

A catalog can also be neither older nor whole. The head now holds the totals of the live entries, and a leader or follower whose entries do not add up to them
does not use them.

## What the collector knows

It used to list the bucket and delete whatever no entry named, so a replaced file and the only copy of a day's logs looked alike. To tell them apart:

| option | why not |
|---|---|
| let everything wait out the grace | each record is written three times, so that is two more days of storage, and of small files to list |
| a tombstone row for each removed entry | doubles the writes of a swap |
| the store's id in every name | tells a stranger from ours, but not a lost file from an orphan |
| **keep a removed entry until its object has been deleted** | chosen: about a quarter more removed entries in memory |

An unknown object's wait begins when it is found, since neither its name nor its date says when it arrived. That moment is kept in the bucket, or a
cluster that is deployed daily would never collect an orphan.

A review found that this could delete a live file. To save memory, a listing was matched to the entries by a name's version and random number, without
its tenant, and each entry was struck off when it was met. A copy under another tenant, or a name that was listed twice, left the live file unknown. Since
commit 8da763e names are compared whole, by references that are smaller than the old keys. The one function that deletes also checks each name against the newest
state, which costs a pass over the entries. With a bug planted that called every live file unknown, that check alone kept them.

## Conditions

The race at the start costs nine requests. The running probe is two PUTs that must be refused: $5 a month under load, and $1.70 idle. A rival sends it
0.6 s before its wait is over, and another once it has written the lease. So a takeover after a crash is longer by one PUT, and a handover by two.

Probing before a takeover was not enough. The takeover may be sound, and the conditions stop afterwards, before the old leader wakes:

- It renewed its lease without looking, which then succeeds. A lapsed lease is now read, and the bucket probed, first.
- It was paused between winning and opening the ledger, and opened it after its successor. I had not thought of that; seeds 7836 and 8226 did, of 8,000.
  Every conditional PUT of SlateDB's now waits for a valid lease.

Two rivals can also both probe just before the conditions stop, and both write the lease. That happened in 14 of 840 simulated runs with ignored conditions,
and at first those runs simply ended there. In a scenario that aims at that moment and goes on, a deposed leader wrote to the ledger in at least 40 runs of 500.

| option | why not |
|---|---|
| let the next leader notice, by the totals | both write the same objects of SlateDB's log. If one overwrites all of the other's, what is left adds up, and acknowledged records are gone (reasoned, not run) |
| probe beside the opening of the ledger | the opening writes to that log too |
| **probe again after writing the lease, and lead only if that passes** | chosen: one more round trip in a takeover |

With it, 169 of the 500 runs still have such a write of the lease. None has a second writer, and all go on to serve every acknowledged record once.

### When two leaders do write

`simulation/two_leaders.rs` lets the simulated log be overwritten as SlateDB's would be, and `catalog::tests` does it to the real one. I had counted on the totals to notice.

- A deposed leader's PUT that was on its way overwrites its successor's fence. In 300 runs that harmed nothing or stopped the next leader, but only because the successor's rows happened to shadow it.
  A leader now flushes its memtable with its first write, after which the fence is never read again.
- A suspended leader wakes and writes beside its successor. **The totals missed that:** runs lost acknowledged requests, doubled them, and had their files collected by the leader that went on.

Each leader now has a row that no other writes, with its first and last version, and these must follow each other. One leader can overwrite every trace of the other, so the high-water
mark names its leader too. A mark that is not in the catalog's history is never removed, ends the running term before its next sweep, and stops every later one.

## The hunt

| tried | found |
|---|---|
| the lease deleted | a rival took it at once, beside a holder that was still valid. Waiting while it stayed absent was not enough: seeds 5839 and 12216, of 20,000, had a rival see it absent before and after a leader had it. A rival now writes a placeholder, and waits for that |
| `cluster/` deleted in a folder | two leaders, each with a lock on a file of that name. The folder is locked too |
| `serve` on the parent of a store's prefix, or inside it | harmless, but silent. It now says that it created a store |
| `verify` or `retention` on the parent | created a store there, and reported on that |
| two stores copied over each other | served one, and would have collected the other. Each now has one object with a name of its own |
| half a copy, without `catalog/` | the node created an empty ledger where the real one was to go, again at every attempt. It now looks first |
| half a copy, without a data file | an error that names it, as before. Unknown objects are kept meanwhile |
| deleted objects brought back from versions | nothing: no row is doubled, and they go again |
| a full disk under a folder | nothing: 503, and every acknowledged record once |
| `PUT /api/v1/retention?dry_run=true` | shortened it. Now a 400 |
| `--retention 90d` on an existing store of 7 days | ignored silently. Now a warning |

## Can the simulation fail?

`simulation/accidents.rs` adds these accidents to the random faults, under load. Each bug was put in alone, and run on seeds 0 to 999 and the scenarios.
None was committed.

| bug | runs that failed |
|---|---|
| expire by the bucket's clock | 194 |
| adopt a new time after an eighth of the grace | 62 |
| accept records by the bucket's clock | 178 |
| follow a clock that goes back | 106 |
| a new store believes the bucket | 30 |
| drop rows after half the grace | 996 |
| remove an entry as soon as it expires | 538 |
| merges drop expired rows | 435 |
| ids are forgotten as soon as they expire | 55 |
| delete an unknown object at once; never | 260; 981 |
| ignore the lease's and the replica's version | 2, and a scenario |
| ignore the names of files | 179 |
| ignore the totals | 191 |
| no probe before a takeover | 41, and a scenario |
| no probe while leading | a scenario |
| renew a lapsed lease without looking | 1, and two scenarios |
| trust a probe from before a pause | 0, and a scenario |
| open the ledger without a valid lease | 1, and a scenario |
| an absent lease is free (before there were placeholders) | 31 |

Three of the scenarios were written after the random runs proved weak there. The manifest, the folder's lock and the mixed stores are outside the
simulation; their end-to-end tests fail on 52141bb.

The oracle had to change with the promise. It held that expired rows never come back; it now holds that of dropped rows, and that none is dropped within
the grace. The story without accidents has a grace of 2 s, and the same limits as before.

With the placeholder, seeds 0 to 19,999 passed in both stories. Of the 2,004 runs with ignored conditions, 50 ended at a takeover just before a probe.

### Checks that were weaker than the promises

A review found that the oracle did not require rows to return when the retention is raised, and measured the grace only by the system's own uptime. The clients
had stopped sending a refused record beside an unstamped log, and ids of blocks and records made up for any lost id of a request with times. A store that was created
under a wrong clock was excused its stamps for ever. All that is checked now.

The first check failed at once, on 19 seeds of 1,000. The rule that rows do not come back for a reading's jitter was applied twice, the second time to a horizon
that was already limited to `dropped_before`. So when the two horizons were under 2 s apart, a longer retention brought nothing back.

| planted bug | seeds of 200 that fail |
|---|--:|
| a longer retention brings nothing back | 52 |
| the uptime runs 15% fast | 199 |
| the id of a request with a key expires by the time that it states | 138 |
| the id of a request with times is forgotten at once | 191 |

## Copies, suspensions and recoveries

Three stories add these to the random faults, under load:

- `simulation/copies.rs` copies the running store, starts nodes on the copy, and points a running node at it.
- `simulation/faults.rs` suspends nodes, the leader most often.
- `simulation/salvage.rs` changes the retention, loses the catalog, and runs the real `stratum recover`, three times over with writes in between. Any mix of checkpoints, `commits/`, marks, ids and
  merged files is lost, old or damaged too, and sometimes a live file. The recovery may be killed, and a suspended leader may sleep through it.

Each bug below was planted alone, and none was committed.

| planted bug | caught by |
|---|---|
| a node follows a leader that did not read its object back | four scenarios. In the story only with the next as well, which is a second defence |
| the leader does not look for uploads | the story of copies, and a scenario |
| a leader goes on after its lease has gone back | a scenario |
| an ack does not wait for a new reading of the lease | a scenario |
| time spent suspended does not age a lease | both stories that suspend, in 42 of their 400 runs, and two scenarios |
| a lost or old `commits/` is no doubt | 10 runs of 40 |
| the files that it names are not looked for | 6 |
| a copy does not refer to the earlier ones | 4 |
| the checkpoint's retention is put in force | 14 |
| an upload is not compared with the committed files | 31 |
| a merged file does not stand in for lost inputs | 9 |
| the ids of flushed files are forgotten | 30 |
| the receipts of two tries are not united | 1 |
| a second recovery forgets the first one's doubts | **none**. Only an end-to-end test asserts that |
| the files that `commits/` names do not rank first | **none**, since the order by time nearly always agrees. A unit test asserts the order |

The last story found [one bug](bugs/fixed/N-recover-forgets-part-of-a-receipt.md). Its first oracle was wrong in four ways, all about a recovery that had declared its doubts or was run twice: it expected rows that had been dropped before
an earlier recovery, the later of two stamps, and no damaged file in the list; and it protected the ids that an abandoned attempt had listed.

Records near every limit of size and count are flushed, merged, derived from and read back in `compact/src/tests/limits.rs`. Writing its cases showed that a flush could seal a lineage too large for any reader, which is now refused.

## The checks as built

- A query's `now` is right on every node whose own clock is, even beyond the grace period, since two clocks outvote the third. Where no two agree, it is the bucket's time without the jumps that a leader has seen it make.
- A jump ahead while no node led looks like time that passed, so answers that depend on `now` are then stale. A store whose clocks have never agreed goes by the bucket's.
- **A new store** has no cluster clock yet. If the bucket's clock and the first leader's disagree, it keeps what either would, but stamps logs by the bucket's. In a folder there is only one clock, and it is believed.
- The stale limit needs some clock to have run. If such a node hears from no peer that ran throughout, nor from a bucket whose clock did, it can answer from an older snapshot than the limit allows. The answer is still marked stale.
- It is kept for the retention, the grace period and a day, and `stratum recover` takes it in. An upload that was under way when a backup was made is not foreign.
- Before a node follows a leader, it writes an object that the leader must read back. So a store that was moved, or that nodes reach by different endpoints or mounts, still works.
- A running node whose endpoint is pointed at a copy adds nothing to the original, because the leader looks for each upload in its own bucket before it commits it.
- A leader whose endpoint is pointed at an older copy finds an older lease or misses its last commit, and acknowledges nothing more. If the copy has both, the modification time of `probe/anchor`, or else of `cluster/anchor`, gives it away. No node that knew the original then leads the copy until it is restarted.
- It is detected when a node next begins to lead, from anything that names a later version: the lease, the high-water mark under `watermark/`, a checkpoint, the node's own replica, or a data file's name. So it makes no difference if `cluster/` was put back too.
- No version is acknowledged or read before it has a copy under `commits/`, or under `data/commits/` if it adds a row without an identity. A catalog that lacks only its last commit gets it back from there, unless an upload has begun since. Any other gap is detected.
- If everything but `data/` was put back, the files' names and `data/commits/` show it, unless every lost commit had only records with an identity or a key.
- To cover that case, the first leader after a start commits each such upload that an earlier leader left undecided, without the records that are stored by then. That takes a listing of the bucket, during which the node already answers.
- A node probes the bucket before and after it takes the lease, and when a renewal lands late. The leader probes every 5 s, or every 15 s while it writes nothing.
- Nodes know the disk by a marker, `data/.stratum-disk-…`, which the file `data.elsewhere` names. Both are made by the first write after `data/` has held a data file. A store is not protected before that.

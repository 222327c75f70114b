# U11: Many attribute keys, gzip bombs and an unfinished Flight body

- **State:** partly fixed
- **Test:** `api::tests::a_flight_call_whose_body_never_ends_is_refused`; `catalog::tests::intake::the_leader_takes_in_only_so_many_ids_at_once`, `the_leader_takes_in_one_huge_commit_at_a_time` and `a_huge_commit_and_small_calls_do_not_keep_each_other_out`; `one_tenants_ids_do_not_keep_anothers_out_of_the_leaders_room`, which fails if no claim is made; for the keys, those of M01;
  open: `registrar::room::tests::known_issue_a_small_leader_admits_a_call_of_any_size`

## How it showed
2.25M different attribute keys took a node to 1,580 MiB of 1,024. Gzip bombs were never charged to a tenant's rate. An unfinished Flight body was still open after 70 s, where 30 are promised.
Once, a leader with every role grew by 11 MiB a second after floods, to 1,608 MiB of 1,536.

## Cause
In nine exports, the keys took a node of 1 GiB to 537 MiB while it stored them, and to 1,200 MiB afterwards, when its compactor had their files. A request was charged only once it had been decompressed. tonic reads a Flight call's body, and had no deadline.

## Fix
- With flushes and merges metered (M01), the same keys in 1, 9 and 45 exports peak at 648, 652 and 717 MiB. The single export gets a 413.
- A bomb is charged for what it was decompressed to (M04). At 1 MiB a second, one of 100 MB gets a 413, and the next three a 429.
- A Flight call whose body has not ended after 30 s gets `INVALID_ARGUMENT`.
- The leader bounded the commits that wait for it by their number, 4,096, and not by their ids. So one that fell behind held the ids of all that every ingester had in its memory, and then wrote them as one version, with several copies.
  Calls that are being answered may now hold a quarter of its memory for ids, and at least 32 MiB. Others are told to come back.
  A call must leave as much of that as it takes, and none counts as more than just over a third. So only one that is larger than that is in at a time, and the bound is passed by no more than the rest of that one.
- One tenant whose calls were slow could keep that room full against another with batches as large. Each call now names its tenant. One that is refused for what others hold gets a claim, and they must leave its room free until it is in (`leader/id_room.rs`).
  The known issue's test made one attempt while the room was full, which no bound could let in. Its successor asks as an ingester does, while the other tenant goes on.

## Cost
A leader that is that far behind is sent the same ids again.

## Still open
The leader's growth after floods was seen once, and has not been seen again. So the unbounded ids, which were found by reading, may not have been its cause. What does not come again has no test. These were the attempts, on a machine with a load of 180 to 540, which took fewer records than an idle one would:

| build | load | the leader's peak, of 1,536 MiB | afterwards |
|---|---|--:|---|
| e3ae1b8 | five floods in a row | 908 | level |
| 62a37f9 | the same | 989 | level |
| with the bound | the run that first showed it, ended after 760 s of its 900, by when it had had four floods among its faults | 1,019 | fell |
| 646a48f | that run to its end, with four floods, on four busy cores | 1,087 | fell to 388 |

[The growth in a soak](N-the-leader-grows-in-a-soak.md) does not explain it: that is 1 to 2 MiB a minute, some hundreds of times slower.

Leave a node's container room above `--memory`.

A leader of 256 MiB or less reaches about 310 MiB when larger nodes send it exports of 900,000 records. Give it 512 MiB, or as much as the ingesters.
Only the sender's memory bounds a call. The test shows that in bytes of ids, without the copies that the leader then makes of them: it admits one call that is larger than all its memory for ids.
To refuse such a call would refuse that export for good, and to split it would take a commit in several parts. Neither was attempted.

## Review
A second engineer attacked the bound on ids. A commit with as many as the bound needed the leader to be idle, so on a busy cluster it was refused for good, and once admitted it would have kept out every other call. The new test shows the first, and both are fixed.

A third engineer saw that test fail with the old rule and pass with the new, and tried to starve a commit of 2.2M ids on a leader with the least room. A call of that size needs two thirds of it free.
Beside five commits a second of 50,000, 150,000, 300,000 and 600,000 ids each, with writes of the catalog that take half a second, it was applied within 2.5 s of simulated time. Only at the last rate, 3M ids a second, did any of the others fail: 41 of 130.
The floods, the keys and the bombs were not run again.

A fourth found that two huge calls fitted only because each counted as exactly a third, and made that one byte more. Sharing the room among tenants needs a tenant in each call, and was not attempted. Both tests run on a paused clock, and gave the same result in 15 runs on a busy machine.

A fifth tried that on real nodes: three ingesters each sent four exports of 900,000 logs, half of them retries, to a leader with no other role. Each log was stored once, and small writes beside them waited 2.1 s at most.
But one such call is itself too large for a small leader. With a `--memory` of 128, 256 and 512 MiB it peaked at 305, 308 and 326 MiB, and 646a48f at 368 of 128. The slowest export needed 137 s, with its retries, on a busy machine. So it did on 646a48f.
A fourth had four tenants send batches of 10 to 650,000 uids to a leader of 512 MiB, with 831e09a as an ingester and then as the leader, and sent each batch twice. All were stored once, and with the new leader none waited over 3.5 s.

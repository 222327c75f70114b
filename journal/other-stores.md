# GCS, Azure, R2 and Ceph

## The problem

Stratum started on none of them. A survey with a misbehaving proxy had shown why, and each cause touches the lease:

| store | how it differs from S3 |
|---|---|
| GCS | A condition names a generation, and `If-Match` on a PUT is ignored. A name takes one write a second |
| R2 | A name takes one write a second |
| Ceph 16 | An `If-Match` in quotes is always refused. The losers of a close race get 500 |
| Azure | Other error codes, listings and ETags, so our defences against gateways took each reply for a gateway's page |

We have no account with any cloud. So GCS and R2 are imitated by the stand-in, from their documents, and Azure by Azurite. Only Ceph was real.

## Decisions

**All differences end in `store`.** The catalog sees an opaque tag, which on GCS is the generation. The election did not change. One trap: the leader's probe replaces a version that never existed, with a tag of zeros, and generation 0 means "absent". A tag that is no generation becomes 1.

**The spelling of an ETag is found lazily, and on a scratch object.**

| option | why not |
|---|---|
| Always strip the quotes, as the survey's sketch did | It departs from HTTP on Amazon, where we cannot test |
| Find it in the probe at a node's start | `retention`, `upgrade` and `recover` take the lease without that probe, and a node's catalog has a client of its own |
| After a 412, send the same PUT bare | A store that ignores a malformed `If-Match` would overwrite a rival's lease |
| **After a 412 whose tag is still current, test the bare form on a scratch object** | Chosen. Elsewhere it costs a HEAD for each refusal until one update has succeeded |

**A 429 to a PUT is waited out in one place,** below the client: three pauses of 350 ms, within the lease's timeout of 1.5 s.
So a name is still *asked* to take two writes in a second: in the probe's race, which is its point, and in takeovers. We rejected, without building it, waiting a second after each reply before sending. The lease's period is 1.15 s, so with a PUT of over 150 ms every renewal would be late for good.
The price: after a takeover, renewals stay in a late phase for ten or so periods, and each meets a 429 or two first.

**Uploads to GCS and Azure carry `Content-MD5`.** The `object_store` crate sends no digest there. Azure's account key signs that header, so the request is signed again.

## What the suite missed, and the checker found

The suite passed on every imitation. Then `stratum-lab check` ran against the imitation of R2, with a cloud's delays and a proxy that logged each PUT: five nodes, 4,000 records a second, ten faults, on a busy machine. One run each.

Every node reads the bucket's clock by writing `probe/clock`, and a new leader does so three times. After all five were killed, they queued for that name.

| | 429s on `probe/clock` | the leader's opening after all were killed |
|---|--:|--:|
| One shared name | 254 | a lost term, then 6.3 s |
| A name of its own, once a 429 has been seen | 48 | 6.1 s |
| The shared attempt is also given up at the first 429 | 12 | 1.6 s |

The second row was a wrong guess: that the race at the start had shown each process a 429. The catalog's client had not seen it. The third row is what we kept. The check passed on it and on the second. The first run broke off, at a fault that cannot be dealt to an outside endpoint.

The lost term was an older race that the slow clock had widened. The leader replaced `cluster/anchor`, which it had only not yet seen, while its own first check was reading it.

Against real Ceph 16.2 the same check passed, with 420,000 records and 1,658 answers. A killed leader stopped acks for 1.6 s there, and for 3.1 and 1.9 s on the imitation of R2, which also has a cloud's delays.

The imitation of Ceph earned its keep too: it answers 500 more readily than Ceph did, and so showed that the probe of the spelling took each 500 for an outage.

## Not known

Whether R2 counts *refused* PUTs against a name's rate (the leader's probe sends two at once); how GCS enforces its limit in bursts; any of Azure's or Google's sign-in flows; and Azure's hierarchical namespace.

## Telling the bucket's reply from a gateway's

- A gateway's page can come with a 200 too. So a reply counts only if it has a content type and a length of ETag that the bucket is known to give. The reply to a PUT must have no body, and must have its MD5 as its ETag or name its encryption or generation. Otherwise a listing must show the object.

## What `stratum doctor` checks

| check | fails if | warns if |
|---|---|---|
| access | an object cannot be written, or a range of it read back | |
| conditions | a race of conditional PUTs has no winner or several | |
| reads | an object is read as it was before it was created, replaced or deleted | |
| listing | a new object is not listed at once | |
| clock | | it is over a minute from this machine's |
| versioning | | objects have version ids. On GCS it is unknown |
| lifecycle | a rule expires or archives objects under the prefix | one moves them to another class |
| latency | | the median GET takes over 150 ms, or the median PUT over 400 ms |
| deletion | several objects cannot be deleted at once, or stay listed | |

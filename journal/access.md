# Access and operation

**The problem.** Logs hold secrets, and several teams share a cluster. So no route may be reachable without its check, no stranger may pose
as a node, and no idle client may shut others out. These choices were reasoned. Only the build times at the end were measured.

## Where keys are checked

Routes were still being added while this was written, so a check in each handler would have been forgotten somewhere.
It is one layer around the router, with a table in which an unlisted GET needs `read` and anything else `admin`. A handler can name a
tenant only through what that layer hands it, so a route that is added outside the layer refuses everyone.

- `/metrics` needs a key, since its counters tell each tenant how much the others write. `admin` would do, but then Prometheus could shorten
  the retention. Hence a fourth scope.
- The status needs `read`, because the web UI shows it, and counts only the caller's tenant. An ingest-only node holds no list of files, so it
  asks the leader. `snapshot` and `compaction_backlog` stay shared: versions for each tenant would mean a catalog for each.
- The write rate is charged after decompression. Bytes on the wire are known sooner, but a sender could then multiply its limit by
  compressing. The size is unknown at admission, so a request goes in on credit. That also lets in one that is larger than the burst.
- Queries over the limit are refused, not queued: a queue would need a bound and a deadline of its own, and clients retry a 429 already.
- Limits are for each node. Exact ones for the cluster would put the leader on the path of every refusal.

## TLS between nodes

At first the secret from the bucket went as a bearer token, in the clear.

| option | against it |
|---|---|
| the operator's certificate, and the token inside | nodes advertise pod addresses, which no certificate names; off until configured; expiry would split a cluster |
| an authority kept in the bucket, and a certificate for each node | validity depends on clocks, and no node's wall clock may decide anything |
| **one Ed25519 key derived from the secret, as a raw public key on both ends** | nodes cannot be told apart, but each can write the whole bucket anyway |

The last needs no flag, so it is always on and every fault test runs through it. Its price is a verifier of our own: a comparison with one
key, with the signature checked by rustls. The test's impostor trusts the right key and only lacks it, in each direction. A node that merely
had another secret would fail its own check first, and prove nothing about ours. The cost of the encryption has not been measured.

## Slow clients

hyper's header timeout covered HTTP/1 only. Three holes were left: an HTTP/2 connection that answers pings lived for ever; nothing bounded the
number of connections; and a client that never read a large reply kept its share of the reply memory, so that others got a 429.

A timeout on the socket was the first idea, and is wrong twice: pings keep a socket lively, and a write waiting for its ack is silent. So a
connection counts requests under way, and a large piece of a reply carries an alarm that goes when hyper drops those bytes. At the limit the
longest-idle connection makes room. Refusing the newcomer would have let idle sockets shut everyone out.

## Secrets in logs

Our own code logged none. The ways in were other people's error messages: the TOML parser quotes the line into which someone pasted a key, and
S3's errors can quote the request, session token included. The stand-in for S3 now does that too. The test logs at `trace` and searches it all.

## Samples

Each sample is a whole store, not a file for each format. A file can decode and still be misread: a change to the hash of index keys, or of
request ids, breaks no parser. The test queries through the index and sends the old requests again. It verifies first, because queries rebuild an
index that they cannot read, and would pass.

`stratum verify` holds the catalog only to take a snapshot. With no node running it has to lead, and nobody can reach it, so staying for hours
would block a node that started meanwhile. The price is that a file may be rightly deleted under it, so it looks again before it calls one missing.

## Tools

`cargo-deny` took 2 min 12 s to build as it ships, and 40 s (105 CPU-seconds, with the check) unoptimised, each once on a busy machine. So `make`
builds it unoptimised. `rcgen` would have made the tests' certificates, but brought 16 crates into the lock file; the tests call `openssl`.

Two wrong guesses, both in tests. Python's exporter seemed to fail over TLS: `REQUESTS_CA_BUNDLE` overrides its own setting. And a lone leader
that is denied by the bucket does not step down, as a test waited for: it keeps trying to renew, and only stops answering.

The sample met a real change within the hour: request ids began to carry their rejections, and the test no longer got through with the older
sample. It fails slowly, by timing out, where a clear error would be better.

## The code that lost

- The secret as a bearer token in the clear, and hyper's header timeout alone: e31df6d, "Add the server: OTLP, SQL and Jaeger's
  API, and the stratum command".
- The other two options for TLS between nodes, a timeout on the socket, and the certificates by `rcgen` were never committed.

## The limits as built

- OTLP clients drop their data on either status. So a write gets a 503 instead if its key is new, or has just gained `write` or the service, and the node has not loaded that yet. The node looks for such a key in its own file, and asks its peers once a second.
- **If the file becomes invalid or goes missing, or reading it hangs,** the last good one stays in use for a minute, and `stratum_reload_failing` is 1. After that, `/ready` and every request with a key get a 503 until it is repaired. A read that hangs is tried anew every 10 s, and after an hour of that every five minutes. An unknown field makes it invalid, and `stratum key new` adds nothing to an invalid file.
- A request that is too large for that reserve is refused, and room for its retry is taken from any tenant that holds over twice as much. For 45 s, that heavier tenant gets a 503 whenever its other requests hold half of the memory.
- If the memory is half full in the first 3 s, its uploads that have already taken over 2 s get a 503 too.
- The catalog checks a limited number of ids at once. A tenant that is refused because others fill that limit is admitted as soon as their current calls end.
- **An export on a narrow link gets more time,** a minute at a time and up to an hour. In the last minute its body must have grown by 4 KiB, and 1 MiB must have arrived, either over its connection or in all of the node's bodies that are over 2 s old.
- **At `--connections-max`,** the node makes room for a newcomer. It first closes the oldest connection that has shown no valid key, and next an idle one. Failing those, it closes one that has been busy for 2 s, if its tenant holds three quarters of the connections that other tenants leave.
- **Unauthenticated connections** are limited on each port to 512 for each GiB of `--memory`. That includes unfinished handshakes on the peer port. At the limit, a newcomer waits up to 3 s and then evicts the oldest. While such a flood lasts, later newcomers do not wait. An eighth as many places again are kept for addresses with up to six such connections, so a flood from a few addresses holds up no others. A client that shows its key over plain HTTP/1 never waits.
- **Requests over HTTP/2** share an eighth of `--memory` until their replies have been read. Beyond that they get a 503, or `UNAVAILABLE` over gRPC. Each connection may always have one request, and some of that memory is reserved for tenants that hold little of it.

# How a node proves that it is one

**The problem.** All nodes derived one TLS key from a secret in the bucket. So an analyst with read access, or anyone with an old backup, could use the peer port to shorten the retention or to query any tenant.

| option | |
|---|---|
| A secret from a file | One more thing to configure, and unsafe by default |
| Sign each call | Every call gets dearer |
| The leader hands a second shared key to whoever passes its test of writing | It must survive every change of leader, in memory alone |
| **Each process writes the hash of its own public key to the bucket** | Chosen. Only a writer can, and nothing secret is stored |

**The cost,** by count and not timed: one PUT at the start; one HEAD on each side when two processes first meet, raced against a call to the leader; and a HEAD a minute. A call costs one more look into its extensions.
TLS sessions are no longer resumed. After a takeover, a follower that has never met the new leader waits for that HEAD.

## What shaped it

- **A node that cannot write must still answer,** as at a quota. It cannot be told from a reader of the bucket. So the old key still opens the catalog's reading calls, and nothing else. The price: a backup's secret shows the list of today's files.
- **A node that has lost the bucket passes its queries on,** perhaps to a peer whose key it has never looked up. So the leader, which every node calls, vouches too.
- **rustls judges a key without waiting.** Failing the first handshake and looking the key up meanwhile would have made every first call an error. The handshake notes the key, and the connection is held until it is judged.
- **Switching keys at `stratum upgrade`** would strand a node that had not heard of it, since it could no longer ask. New nodes use their own keys with each other from the start, and the level only withdraws the old one.

## Wrong guesses

The client was to choose its key by the one that the server showed. No two nodes could connect: in TLS 1.3 the request for a certificate comes before the server's own. The server now says so in that request.

The keys were first in `cluster/nodes/`. A test that puts `cluster/` back from a backup showed that they belong with what is disposable, in `probe/`.

The rolling upgrade from release 0.1 passes, on a bucket and on a folder, and so does the checker's mixed scenario with seed 1.

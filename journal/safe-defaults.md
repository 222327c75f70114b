# Safe defaults of access

**The problem.** The manual had caveats where it should have had fixes. Each of these was true at the defaults of 9246220c, and written down:
a key marked `revoked = true` went on working, since the unknown field made the file invalid and the last good one stayed for ever; a folder's rows and
secret had mode 0644; a proxy on the same machine made any stranger an administrator; keys crossed the network in the clear after a warning; the
slow-query log held every tenant's search values; and a key that had reached only some nodes got a 401 from the others, on which OTLP's clients drop the batch.

Behind them stood one more: a route's permission was guessed from its path. Any new GET needed only `read`, so an audit log would have been open to
every reader. Routes now declare a `Policy`, and there is no default.

## A key that has not arrived yet

| option | |
|---|---|
| A 503 for every unknown key on an export | A sender with a mistyped key would queue for ever, and nobody would be told. It also breaks a documented status |
| A fingerprint of the file in each heartbeat, and a 503 while any peer's differs or is newer | Needs a change of the catalog's protocol. Ingesters and query nodes may rightly have different files, and "newer" needs a clock |
| Ask the peers about each unknown key | Anyone without a key could make a node call all its peers, once for each request |
| **Fetch the hashes of the peers' writing keys, at most once a second and only when an unknown key has come** | **Chosen.** It answers the very question, with no clock. Requests share the poll, and one that hangs up does not start another |

Two things showed only while writing the test. A peer that has not yet seen a *revocation* would have turned the right 401 into a 503, so a node remembers every key that it
has listed, and does not ask about those. And the commonest case has no peer at all: a script runs `stratum key new` and sends at once, in the
second before the file is reloaded. So the node reads its own file too.

That read was first a part of the shared poll, and a node that could not ask took the answer for no. [An independent test](testing-web.md) lost batches to both. The file is now read for each unknown key, a peer
answers from its file too, not knowing the peers is a 503, and a peer's word lasts through a takeover.

What is left: above 32 nodes the poll is a sample, a peer that does not answer in a second counts as not having the key, and a key that no node lets in yet may be missed for a second on a node whose file lacks it.

## An unusable file of keys

Refusing at once would make every slow rewrite an outage. Never refusing lets a botched revocation pass unseen. A minute covers a rewrite and
Kubernetes' swap of a Secret. The refusal is a 503, so senders keep their data, and `/ready` fails, so a balancer drops the node.

## The slow-query log

A list of the kinds of literal to hide would miss the next kind. So the rule is the reverse: a token is kept only if it is a bare word, a space or
pure punctuation. The first draft forgot that error messages quote values too (`Cannot cast string 'card 4111'`), and that a trace's id is a bare word.
Errors that can quote are now logged by their class, and look-ups by id have no text. Stratum's own traces still hold queries: they are off by default, and go to a tenant
that the operator chooses.

## A folder's modes

Mode 0700 on the root alone would do nothing for a folder that the operator had made beforehand, which is the usual case under systemd or on a mounted disk.
So files and directories are also created without any bit for others. The group's bits stay, since a store may be shared with a group on purpose.
An existing store's modes are not changed: they may be the operator's choice, and other programs may read its Parquet. The changelog has the one command.

The cluster's secret is still readable by whoever reads the bucket. That ends with sign-on.

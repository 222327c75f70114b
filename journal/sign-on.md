# Sign-on, and limits to some services

**The problem.** People pasted a shared key into the web UI. It named nobody, never expired, and opened a whole tenant.

## One place for the limit

Searches, SQL, Flight, Jaeger's API, hints and suspects each reach the engine in their own way. The options:

| | |
|---|---|
| Each route adds a filter | The next route forgets it. Hints and suspects make scans that no request spells out |
| A tenant for each team | A trace crosses teams, and operators need to see all of it |
| **The session adds the filter to every `ScanRequest`** | Chosen. Rollups, summaries, caches and peers see only a predicate, so none can leak by not knowing of limits |

Two things turned up. Jaeger's traces began their scans beside the session, so there had been three ways in. And the person travelled in a task-local, which a Flight stream and a preview lost.
That cost only fairness, but a limit carried that way would have failed open. So the engine is now had only in exchange for a `Principal`.

A query that a sick node passes on goes to a new path if it is limited, since release 0.1 would skip the unknown field. Sizes and `EXPLAIN ANALYZE`'s counters are withheld: "one file read" would tell that some other service has an id.

**What it costs.** The guess was that a wildcard would be slow, since only plain names become postings. But a footer settles any test of the service alone.
`bench/access.py`, with 2M records of 3,000 services in a folder and no cache, gave these CPU-ms for a query over six hours. Each is the mean of ten, in one run on a busy machine, of a build that is not fully optimised:

| | no limit | the busiest service | 30 names | `card-*` |
|---|--:|--:|--:|--:|
| newest rows | 93 | 9 | 14 | 18 |
| histogram | 72 | 5 | 21 | 58 |
| histogram of a word | 223 | 6 | 21 | 12 |
| errors by host | 84 | 4 | 8 | 7 |
| fields | 310 | 15 | 33 | 29 |

None is slower for its limit. A wildcard gains little on rollups, so expanding it to names is the next step. It was not timed at full size, or in a crowd, where people with different limits share no cached answers.

## Saved things and rules

The first design ran a rule with its owner's present rights. But a node learns a person's groups only as they sign in, and a rule should not fall silent when its author leaves.
So a document states its own `services`. They bound what a rule reads, and decide who sees it. That works from files in git too.

## Sessions

| | |
|---|---|
| Send the provider's ID token with each request | It often lasts five minutes, may not fit in a cookie, and the provider may be part of the outage |
| Keep sessions in the bucket | A GET for each new session on each node |
| **Sign them** | Chosen. A check is one keyed hash |

The cluster's secret is in the bucket, so it cannot be the key. The client's secret is on every node already, but the provider has it too, and any user could try guesses of a weak one against their own cookie. The key is derived from both.
A session holds groups and not rights, so a change of the file counts at once. Signing out writes a marker, since a copied cookie would otherwise live on. That costs a node one listing every 5 s while people use it.

`stratum login` goes through a node, so the provider needs one client and one address.

## MCP

Its tools call what the routes call, so the limit holds with no further code. Passing on the routes' answers would have been less code, but a model must be told when a list is cut, and has no use for cursors or costs.
`rmcp` runs a tool in a task of its own, which outlives a client that hangs up unless it watches its token.

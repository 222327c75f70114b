# An audit trail that keeps no secret

**The problem.** Nobody could tell who had searched for what. But the first thing that anyone does with a leaked card number is to search for it, so a plain trail would hold every secret that is ever purged.

| option | |
|---|---|
| Keep queries, and have a purge cover the trail | A purge by `request_id:7` does not say that the card was the secret. And whoever may purge could erase their tracks |
| Mask what looks like an id | A password can be any word |
| Mask SQL's literals, as the slow-query log does | It misses searches that do not compile, Jaeger's parameters, and a secret pasted as a name |
| **Mask every word but a closed list, and keep a keyed fingerprint of the long ones** | Chosen |

The trail then shows a query's shape and its services, and answers "who asked for this customer?", but cannot list what someone sought. That is a real loss.
An unkeyed hash of a card number is undone in seconds, so the key is the sessions', which the bucket does not give. Without sign-on there is no such key, and no fingerprint.

Events are logs of a reserved tenant, so searching, charts, expiry and backups needed no code. They are made in the guard, which every route passes, and recorded when dropped, so hanging up hides nothing.

## The cost

Storing an event before its answer would add an ack to every query, and stop queries when writes stop. So only changes wait, and the rest go in one export every 5 s.

`bench/access.py` sends one node 100 of the cheapest recorded request a second, for 30 s, with the trail off and on in turn. The node also ingests and compacts the events. CPU-µs a request, on a busy machine and a build that is not fully optimised:

| off | on |
|--:|--:|
| 830 | 930 |
| 827 | 933 |
| 833 | 1,033 |

That is 0.1 to 0.2 ms a query, or 1 to 2% of one core for the whole crowd, where a query may cost 100 ms. That run made no fingerprints.

Without sign-on only changes are recorded, since the rest makes an existing store's queries write. A change is [recorded before it is made](bugs/KN52-a-killed-node-hides-a-change.md).

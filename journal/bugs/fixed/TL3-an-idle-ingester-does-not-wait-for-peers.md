# TL3: With keys alone, an idle ingester does not wait for a stopping peer's events

- **State:** fixed
- **Test:** that of [TP1](TP1-an-ingester-leaves-a-serving-peer.md), whose fix replaced this one
- **Caused by a fix:** that of CV19

Independent testing stopped two nodes together. The query node lost the event of a refused purge, and took 23 s to stop.

A node with no event of its own skipped the whole step, including the wait for its peers. It now skips only its own part, and tells peers to wait only while it has something to store.

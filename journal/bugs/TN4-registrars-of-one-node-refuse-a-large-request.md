# TN4: A node with several registrars refuses one large request for ever

- **State:** open
- **Test:** none yet. An outside script showed it

Found by independent testing. On two nodes of 2 GiB with `--id-shards 3 --spread-ids-above 0`, 900,000 logs with a uid and no time get a 503 at every try, as does a small request right after. Release 0.2 has it too.

**Cause, by the code.** `ask_all` calls every shard at once. The registrars of a node share one `IdRoom`, so the parts of one request keep each other out. No fix has been tried.

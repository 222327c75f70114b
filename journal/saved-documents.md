# Where saved searches, dashboards and rules are kept

**The problem.** They must be in the bucket, survive `stratum recover`, be in a backup, and not be overwritten by someone who saves at the same moment. The plan was to make them rows of the catalog.

| option | |
|---|---|
| Rows of the catalog, in the change feed | Every node would know of a change at once, for nothing. But they would have to pass through the transaction, the feed, the commit's copy, checkpoints, the backup's image and recovery, behind a feature level. That is the code with the most proof behind it, and a dashboard needs none of what it offers: it is never read together with a snapshot |
| One object for each, overwritten with `If-Match` | A folder has no conditional update, and Google Cloud Storage takes one write a second to a name |
| One log for the store, of numbered objects | Following it is one cheap listing. But all saves would queue for the next number, and a log that is trimmed lets a paused writer create a number again |
| **Numbered revisions for each document, each created only if absent** | Chosen. Every kind of store can do that. Recovery does not know that they exist, an earlier release ignores them, and saving needs no leader |

Only the last was built; the others were weighed by reading.

**What it costs.** Each query node lists `saved/alerts/` every 10 s, which on S3 is $1.30 a month for each node and each 1,000 revisions (computed). A save is two listings and a PUT. A node that saves a rule also
nudges the query nodes, so the 10 s is only for when that call is lost.

**Two traps.** Old revisions must go, and then a writer that was paused can create a number that was deleted. So a writer lists again after its PUT, and has won only if its revision is among the last ten.
And a listing of a folder is no snapshot: if only the newest revision were kept, a reader could see neither it nor its successor, and take a rule for deleted.

Purges and retention rules do have to change with a snapshot, so they still need rows of the catalog.

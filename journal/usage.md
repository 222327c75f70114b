# Usage

**The problem.** Who fills the bucket? Rollups count records by service exactly, but nothing counted bytes, and records differ a hundredfold in size.

| option | why, or why not |
|---|---|
| Count received bytes at the ingesters | A repeated line compresses fifty times better than a stack trace, so it blames the wrong service. Counters also die with their nodes, and know no past |
| A column of bytes in the rollups | A row's compressed size is known only for its row group, and changes with each merge. It also needs a new format, and every store derived again |
| **Exact counts, times each service's bytes a row in a sample of files** | Chosen. It stores nothing, costs writes nothing, and works on existing stores |

A busy service has row groups of its own, whose sizes are in the footer. Quiet ones share a group, which is decoded and divided by what each one's rows take when compressed apart.
A request reads at most 128 footers and 128 groups for each signal, whatever the store's size. Patterns of one service are taken to be equally large, which flatters long ones.

The metrics have a route of their own, since they run queries: on `/metrics`, each node would run them at each scrape, and a slow bucket would blind the monitoring.

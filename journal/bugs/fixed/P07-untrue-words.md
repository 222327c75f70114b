# P07: Untrue words in the documents, and a keys file's unknown field is ignored

- **State:** fixed
- **Test:** `access::keys::tests::a_mistake_is_placed_but_not_quoted`, `api::tests::dependencies_are_exact_beside_a_burst_that_is_outside_the_range`

## How it showed
- A key with `revoked = true` went on working, without a word.
- "Exact up to 500,000 spans": `/api/dependencies` sampled a range of 49,000 spans that began just after a burst, and gave 52,821 calls for 48,999. A trace of 490,000 spans was refused by a node of 1 GiB.
- "Three seconds" held for one pattern, and not for many. Not every 503 had "its own alert". `--help` said that what has expired does not come back, though it does within `--grace`.

## Cause
A key's table took any field. Dependencies chose their sample by a count of whole steps of time, parts of which lie outside the range. The words were older than the code.

## Fix
An unknown field makes the keys file invalid: a node does not start with it, and a running one keeps the last good file and raises `stratum_reload_failing`. Dependencies count the range itself where its first and last steps could decide.
A request's patterns have one budget (M05), and a lost file has an alert (L12). The runbook names the 503s that have none, docs/jaeger.md says what memory a large answer needs, and `--help` names `--grace`.

## Cost
A keys file with a field of one's own, such as `name`, must have it as a comment. Dependencies near the limit take one more count.

## Review
A second engineer added `revoked = true`, and a misspelt limit, under a running node. Each was logged with its line. The key goes on working until its table is deleted, as [the documents](../../../docs/access.md) say.
A keys file written by e3ae1b8 is still taken. The change to dependencies was only read, and the other words were not checked again.

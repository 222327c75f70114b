# N: The web UI answers a new `stats` step from the snapshot of the search before it

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `web/e2e/figures.test.ts`. The tester's script fails on 08b98cd

## How it showed
On a page that had been open for a minute, `| stats count() by service` lacked 500 errors that had been acknowledged since. Choosing "Last hour" again asked nothing either.

## Cause
The first page of rows fixes the snapshot and the range, and was asked for again only if the query changed before its `stats` or `fields`.

## Fix
Any change of the query, and any choice of a range, takes a new snapshot.

## Cost
A change of a chart's measure reads the rows, the histogram and the fields again.

## Review
A second engineer typed 65 queries or went back, each after a write. Every count had that write.

# N: Levels sort by their letters

- **State:** fixed
- **Test:** `search_corners::levels_are_in_the_order_of_their_severity_in_every_step`, which failed on 3207f60

## How it showed
`| sort -level | limit 10` gave warnings first, and errors after `INFO`, though `level>=warn` goes by severity. After `stats count() by level`, `where level:warning` found nothing, and `where level>=warn` was refused.

## Cause
Only the first filter knew that levels have an order and several spellings. The steps took them for texts.

## Fix
`sort` orders levels by severity, of rows and of groups, and so does the SQL that is shown. A `where` after `stats` reads a level as the first filter does. In SQL itself, `level` is a text as before.

## Cost
A sort of rows by level has seven keys where it had two.

## Review
A second engineer compared 256 searches on nodes of 3207f60 and of this fix, over one store. Only orders by level changed. A `where` after `stats` gave the same groups for a level that is quoted, negated, renamed, a wildcard or a regular expression.

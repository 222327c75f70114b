# W16: The SQL that an answer shows is another query

- **State:** fixed
- **Test:** `search_corners::the_sql_that_is_shown_has_every_step`

## How it showed
The SQL for "the 3 slowest spans" gave the newest 100, and that for "services with over 30 spans" gave all services.

## Cause
It was printed from the scan, without `sort`, `limit`, `fields` and the steps after `stats`, which are applied to the scan's answer.

## Fix
It is printed from the whole pipeline. The steps after `stats` become a `SELECT` from the groups, with one more level for each `limit` that other steps follow. The tests run it, and compare the tables.

## Cost
The `sql` of a query with steps is longer, and its columns have the search's names.

## Review
A second engineer ran the SQL of about 120 searches in the present dialect. Each table was the same, and each search for rows had as many.

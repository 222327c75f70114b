# SX4: "What is different" panics after `| parse json`

- **State:** fixed
- **Test:** `search_corners::every_route_answers_after_a_step_that_may_parse_a_service`

## How it showed
Independent testing found it. The route gave a 500 on 20 ordinary logs.

## Cause
Three routes listed services by `Search::values("service")`, which is for fields as people name them. After `parse`, that is the parsed field, with a further column that says whether it is a list. One route read that column as the count. "Find the cause" and the hints took a parsed `service` for a stored one.

## Fix
`Search::busiest_services` counts by the stored service, and all three use it.

## Cost
None.

## Checks
The test failed before the fix and passes after it, and so does the outside script.

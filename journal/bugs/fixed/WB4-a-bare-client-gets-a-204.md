# WB4: A bare client of Loki's route gets a 204 for logs that are not stored

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `inputs::tests::a_bare_client_gets_a_400_that_counts_a_rejected_entry`, `a_client_that_resends_after_a_400_is_told_in_a_header`

## How it showed

A client without `User-Agent` or `Accept` got a 204 and `Stratum-Ack: durable` for a push of which 84 of 85 logs had expired. It is KN116, and very likely explains KA11.

## Cause

The fix of CV28 gave every such push a 204, for the sake of `winston-loki`. The next fix narrowed that to clients with its headers, which are those of any bare client.

That client does need the 204. It puts a failed batch before its next, so a 400 stores every line again at each try: 30 rows of 10 after 130 s. Its times are milliseconds, so a program that logs the same lines again in a new batch sends the same bytes. A node that answers 400 and stores the rest must thus double the one or lose the other, and one that stores nothing never stores another of its lines.

## Fix

The guess is gone. A push gets the 204 only at `/lenient/loki/api/v1/push`. A parameter was the first plan, but `winston-loki` appends the route to its `host` and then sends only the path.

## Cost

`winston-loki` must be given another `host`. Until then one rejected entry makes it resend for ever.

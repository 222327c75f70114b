# N: A partial answer of SQL negates what it could not read

- **State:** fixed
- **Found by:** a developer, as the sibling of [SE7](SE7-a-partial-answer-negates.md)
- **Test:** `sql::a_partial_answer_concludes_nothing_from_rows_that_it_could_not_read`. It fails on the server of c796b1d.

## How it showed
With `allow_partial` and a damaged file of spans, `NOT IN`, `NOT EXISTS`, `EXCEPT` and a `LEFT JOIN` gave the logs whose spans were in that file as if they had none.

## Cause
Any scan could leave a file out, whatever the statement made of its rows.

## Fix
Before it reads, the worker tells the node if the plan has a join other than an inner or a semi join, or a scalar subquery that is more than shown (`sql::negation`). No scan of that statement then goes on without a file.
Aggregates and windows of a partial answer are still of the rows that were read, as is a filter on their results.

## Cost
Such a statement is not answered while a file that it needs is unreadable.

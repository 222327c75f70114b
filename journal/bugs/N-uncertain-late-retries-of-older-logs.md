# N: An uncertain late retry of logs whose ids 0.2 has deleted is doubled

- **State:** open
- **Test:** none that is expected to fail. `selection::tests::by_rows` asserts the rule
- **Caused by a fix:** KN3

## How it showed
A second reader found it. Release 0.2 left such a piece out, and counted it in its reply.

## Cause
That rule also left out new logs ([KN3](KN3-late-logs-that-equal-scattered-rows.md)). Without their ids, rows cannot tell the two apart, so doubt now keeps the record. This was chosen.

## What is left to try
Nothing, short of bringing the loss back. It ends as those rows expire.

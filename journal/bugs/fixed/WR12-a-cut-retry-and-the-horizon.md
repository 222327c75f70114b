# WR12: A cut retry is doubled if its tries differ in which logs are too old

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_cut_retry_is_known_whichever_neighbours_its_tries_refused`. It was seen to fail with the fix switched off.

## How it showed
Current logs took turns with logs of 45 days ago. The retention was raised, the block came again in halves, and the current logs were stored twice.

## Cause
Pairs were made of the accepted logs, so who was whose neighbour depended on the verdicts.

## Fix
Of two neighbours over a minute apart, each accepted one has an id for its half of the pair, made before any verdict. The known halves of a block are judged together, as a run of pairs is.

## Cost
Two more ids for each such pair.

## Limits
Neighbours within a minute have no halves, which would treble the ids of all logs. If only one of them is refused, the other is within a minute of being refused too.

## Review
A second engineer sent cut retries of logs of two ages in turn, across changes of the retention. None was doubled or lost.

# Suspects blame the consumer of a healthy queue

- **State:** fixed
- **Found by:** a tester of 79a50df
- **Test:** `evidence::a_queues_consumer_is_a_suspect_only_once_it_has_stopped`

## How it showed
With a steady queue of 30 s, every selection had a suspect: the producer did "not reach" its consumer, or its parent did "not call" it.

## Cause
A span within the times that were read was taken to have all its children. The last 30 s of producers had theirs beyond those times.

## Fix
For each operation, the longest that a call outlasted its span is measured. A span that close to the end of what was read is not judged by its calls, whether or not they are there, which keeps the shares fair. Its times, failures and logs still count. One very late call therefore hides that operation's missing calls for as long, at the end of a range.

# N: The counts of storms make `/difference` and suspects run out of memory

- **State:** partly fixed
- **Found by:** a tester of [the fix that added them](N-samples-miss-a-storm-of-equal-lines.md)
- **Test:** none in the suite. The tester's two cases were run again

## How it showed
On a node of 1 GiB, `/difference` gave a final 400 for logs with distinct bodies of 1 KB. So did suspects on 2 GiB, for a million varied lines at whole seconds. Both had been answered before.

## Cause
The counts group every row of a side by its body or pattern, and their failure failed the request, though they only refine its sample.

## Fix
If they are too large, the request goes on without them.

## Still open
They still take that memory first, and a storm can then be missed. To count by time first would spare most of it.

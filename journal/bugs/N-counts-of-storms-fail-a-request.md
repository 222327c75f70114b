# N: The counts of storms make `/difference` and suspects run out of memory

- **State:** partly fixed
- **Found by:** a tester of [the fix that added them](N-samples-miss-a-storm-of-equal-lines.md)
- **Test:** none in the suite. Of the tester's two cases, that of suspects now holds

## How it showed
On a node of 1 GiB, `/difference` gave a final 400 for logs with distinct bodies of 1 KB. So did suspects on 2 GiB, for a million varied lines at whole seconds. Both had been answered before.

## Cause
The counts group every row of a side by its body or pattern, and their failure failed the request, though they only refine its sample.

## Fix
Their own failure for size no longer fails the request.

## Still open
`/difference` still gives its 400 in the tester's case, at a peak of 995 MiB. Which later step fails is not known. To count by time first, and to skip the counts where no time has many rows, has not been tried.
Where a request does go on without the counts, a storm can be missed.

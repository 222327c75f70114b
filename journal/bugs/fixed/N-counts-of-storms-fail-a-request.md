# N: The counts of storms make `/difference` and suspects run out of memory

- **State:** fixed
- **Found by:** a tester of [the fix that added them](N-samples-miss-a-storm-of-equal-lines.md)
- **Test:** `evidence::long_lines_that_all_differ_are_compared_on_a_small_node` and `a_storm_among_patterns_that_all_differ_is_a_suspect_on_a_small_node`. Both fail on 831e09a

## How it showed
On a node of 1 GiB, `/difference` gave a final 400 for logs with distinct bodies of 1 KB. So did suspects on 2 GiB, for a million varied lines at whole seconds. Both had been answered before.

## Cause
The counts group every row of a side by its body or pattern, and their failure failed the request, though they only refine its sample.

## Fix
A first fix went on without the counts where they were too large. That missed storms, and did not cure `/difference`.

Rows are now counted by their *lot*, one of 65,536 that a hash of the line chooses. A storm makes its lot stand out, and only the rows of such lots are then read. `/difference` answers the tester's case on a node of 256 MiB.

While testing this, suspects on 1 GiB said "try again" for ever for 980,000 lines with distinct patterns, which c796b1d answered. Each line outside a trace had room for four spans and four events. It now has room for one, and the peak fell from 900 MiB to 650.

## Review
A second engineer tried 1.9 million lines at whole seconds. `/difference` found the storm on 256 MiB, and suspects on 512 MiB, where 831e09a failed. Suspects [were still refused](N-suspects-are-refused-on-a-small-node.md) for fine times, and for the size of their sample.

# `/difference` and suspects miss a storm of equal lines

- **State:** fixed
- **Found by:** a tester of 79a50df; for suspects it was a lead
- **Test:** `evidence::a_storm_of_equal_lines_in_one_second_is_not_left_to_chance`, `storms_are_found_among_other_lines_that_fill_the_sample`

## How it showed
A storm that was 80% of the selection got "Nothing stands out" about half the time, if times were whole seconds.

## Cause
Logs are drawn by a hash of their time, host and, for `/difference`, body. So 40,000 rows were five draws, and what was not drawn was never proposed. Nor was anything if no row of the baseline was drawn.

## Fix
`/difference` counts the lines of all the times that it drew from, and adds rows of the 20 that its sample lacks most. Suspects count the lines outside traces that repeat at one time, and take exactly their share of each. They now draw the others by their body too.

## Review
A second engineer tried 30 storms, which held, and found that beyond 250,000 matches only the slices that gave too few rows were counted. All are now. The counts also [failed whole requests](N-counts-of-storms-fail-a-request.md).

A third tried 28 random mixtures of rates, ticks and up to 12 storms. Where they were answered, no storm was missed or invented, and each share was exact. Nodes of 831e09a and c796b1d beside a new one changed nothing.

# `/difference` and suspects miss a storm of equal lines

- **State:** partly fixed
- **Found by:** a tester of 79a50df; for suspects it was a lead
- **Test:** `evidence::a_storm_of_equal_lines_in_one_second_is_not_left_to_chance`

## How it showed
A storm that was 80% of the selection got "Nothing stands out" about half the time, if times were whole seconds.

## Cause
Logs are drawn by a hash of their time, host and, for `/difference`, body. So 40,000 rows were five draws, and what was not drawn was never proposed. Nor was anything if no row of the baseline was drawn.

## Fix
`/difference` counts each side's 20 commonest lines exactly, and adds rows of those that its sample has far too few of. Beyond 250,000 matches it does so in the slices that gave too few rows. Suspects count the lines outside traces that repeat at one time, and take exactly their share of each. They now draw the others by their body too.

## Still open
Beyond 250,000 matches a storm at whole seconds can be missed in a slice that other rows fill. So can any storm if the counts do not fit in the node's memory. Neither has a test.

## Review
A second engineer tried 30 storms, which held, and found those two limits. The counts also [failed whole requests](N-counts-of-storms-fail-a-request.md).

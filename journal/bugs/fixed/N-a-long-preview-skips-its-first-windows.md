# N: A long preview dates an alert from its first sample

- **State:** fixed
- **Test:** `tests::evaluation::a_long_preview_evaluates_its_first_window`

## How it showed
A lead of independent testing of commit 2d182926. A long preview dated an alert by `below` 120 s late, with `more` false.

## Cause
Samples lie at multiples of their step, and the search for crossings finds only windows in which something changes. Neither had the first window of a range that begins in silence.

## Fix
The first window is always evaluated.

## Cost
One search.

## Checks
The test failed before the fix.

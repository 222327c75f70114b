# PR11: `no_data` never fires for a rate without groups

- **State:** fixed
- **Test:** `alerts::silence_and_hidden_groups_are_judged_whatever_the_steps`

## How it showed
Independent testing of commit 040acfe7. `stats count() / 4` with `no_data` stayed `ok` while nothing matched. So did `stats count() | where count<5` with `below: 1`.

## Cause
Without groups a scan gives a row even if nothing matches. The rule guessed from that row's value whether anything had.

## Fix
The search counts its matches in a hidden column, and gives no row if there are none. The rest is PR8's fix.

## Cost
One more count in the same scan.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

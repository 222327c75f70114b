# AL2: An edit of a firing rule leaves `resolved` as the last word

- **State:** fixed
- **Test:** `tests::edits::a_dead_service_fires_on_through_an_edit_unless_that_excludes_it`

## How it showed
Independent testing of commit 040acfe7. After `stratum apply` changed 20 windows, a webhook heard `resolved` last for several rules that fired.

## Cause
The old state ended the alert and the new one raised it, often on two nodes.

## Fix
As AL1: the alert never ends. Also, no end is sent after the start of an alert with the same labels that still fires.

## Cost
It takes feature level 2. Below that, nodes of the last release decide where a state lies, and the bug remains.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

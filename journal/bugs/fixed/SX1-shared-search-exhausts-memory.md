# SX1: Rules that share a search of many groups exhaust a node

- **State:** fixed
- **Test:** `tests::judging::rules_that_share_a_search_share_its_answer`

## How it showed
Independent testing of commit 040acfe7. Twenty rules on one search of 90,000 groups took a node of 1 GiB to 1,528 MiB, again after each restart.

## Cause
The answer was written as JSON, parsed, and copied into a map of labels for each rule, all at once and outside any meter.

## Fix
The answer is made once, under the query's meter, at about 70 bytes a group. Rules borrow it, and copy labels only for a group that they must remember, which their quota counts. A tenant holds at most eight answers.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

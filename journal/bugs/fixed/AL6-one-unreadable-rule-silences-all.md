# AL6: One rule that the bucket does not give silences every rule

- **State:** fixed
- **Test:** `tests::faults::a_rule_that_the_bucket_does_not_give_fails_alone`

## How it showed
Independent testing of commit 040acfe7. The bucket failed the GETs of one rule's object. After a restart the node evaluated no rule of any tenant, and said nothing.

## Cause
`Library::list` failed as a whole, and the scheduler took a failed listing for no news.

## Fix
A document that cannot be read, or not within 10 s, fails alone, and its rule raises `StratumRuleFailed` after 20 s. Its alerts go on firing. A node that cannot list the rules at all raises that too, and logs both.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

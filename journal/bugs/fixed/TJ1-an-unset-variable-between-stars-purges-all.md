# TJ1: An unset variable between stars, or in a regex, purges every log

- **State:** fixed
- **Test:** `removal::tests::a_search_for_a_variable_is_refused_just_if_that_is_unset`

## How it showed
Independent testing ran `stratum purge "body:*$ID*"` and `"/\b$ID\b/"` with `ID` unset. Each removed 20 of 20 logs.

## Cause
The guard of [PG7](PG7-a-rule-with-in-trace-expires-every-record.md) was made from examples. Stars counted as empty only without a field. A regex counted only if it matched the empty text, which `\b` does not.

## Fix
A regex is refused if its shortest match is empty, by its syntax tree, unless it is anchored at both ends. So is one that matches a small letter, a capital and a digit alike, as `/$ID.+/` then does. Stars alone are refused, but for one star after a field other than `body`. The test crosses four kinds of field with eleven ways to write a variable, and demands both verdicts.

`user.id:$ID*` becomes `user.id:*`, which is also how one asks for every record with a field. No guard can tell those apart, so only the dry run shows it.

The tester's script broke before, and holds now. The unit test found one more case: `/$ID/` becomes the word `//`, which would have purged every log with a URL.

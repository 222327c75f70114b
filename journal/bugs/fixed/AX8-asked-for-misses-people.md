# AX8: `--asked-for` misses people who asked for the value

- **State:** fixed
- **Test:** `redact::tests::a_long_word_has_one_fingerprint_in_any_language_and_another_under_another_key`

## How it showed
Independent testing found it. It missed an id after 1,200 others, and one in typographic quotes.

## Cause
Only 1,000 fingerprints were kept, and all text beyond ASCII counted as part of a word.

## Fix
All are kept: the cut at 40 KiB bounds them. Words are cut by Unicode's classes.

## Cost
An event can have 4,500 fingerprints.

## Checks
The test failed before the fix and passes after it, and so does the outside script.

# QY1: The last minute's index misses a word such as `db` after a number

- **State:** fixed
- **Test:** `tests::window::tokens_that_templates_may_hide_are_found_at_every_stage_of_their_rows`, `words::tests::it_finds_what_a_search_of_the_bodies_finds`

## How it showed
Independent testing found it. With 550,000 logs of `shard-3.db` that were merged but not yet summarized, `db` counted 175,000, with a plain 200.

## Cause
"May a template hide this phrase?" had two definitions. `Phrase::may_be_masked` knows that two or four hex letters join a slot after a number. `Tokens::needed_for` also accepted any phrase with no token that *opens* a slot. That is right for an index that is cut from bodies, and wrong for one that is cut from a merged file's templates. The property test built only from bodies.

## Fix
The second definition is gone: the small index is used only if `may_be_masked` says no. Other phrases use the index with numbers, which is always cut from bodies.
The property test now builds from templates too, and failed at once. A second test asks random phrases of one file when it is flushed, merged and summarized.

Leaving only template-built blocks to the scan would have kept the small index for flushed files, but it makes the choice of index depend on the file, which is one more case.

## Cost
Words of two or four hex letters (`db`, `be`, `dead`, `feed`) and phrases that begin with one need the index that is twice as large. This was not timed by itself.

## Checks
The test failed before the fix and passes after it, and so does the outside script.

# AL18: A refused save overwrites the rollback that followed it

- **State:** fixed
- **Test:** `library::tests::a_held_put_does_not_replace_a_later_save_of_unchanged_content`

## How it showed
Independent testing of commit 040acfe7. A save's PUT was held, and the node answered 503. The old version was saved again, with a 200. Then the held PUT arrived and replaced it.

## Cause
Saving unchanged content wrote nothing, so the next revision stayed free.

## Fix
Every save takes a revision.

## Cost
A PUT for each unchanged document of a `stratum apply`. Ten such runs push a document's earlier versions out, and a listing then has ten objects for each document.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

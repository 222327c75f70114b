# PR9: `stratum apply` drops a rule whose name or kind comes twice in a file

- **State:** fixed
- **Test:** `apply::tests::a_mistake_refuses_its_own_document_and_no_other`

## How it showed
Independent testing of commit 040acfe7. Two `"alerts"` sections, or two rules of one name, lost the earlier with exit 0.

## Cause
A file was read into a map, in which the last key wins.

## Fix
Members are read as a list. Two sections of one kind are both applied. A name that comes twice is refused each time, and so is a document with one of its own fields twice.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

# AL28: `stratum apply` saves nothing if one file has a slip

- **State:** fixed
- **Test:** `apply::tests::a_mistake_refuses_its_own_document_and_no_other`

## How it showed
Independent testing of commit 040acfe7. A trailing comma in one file, or an empty name, kept 40 good documents from being saved.

## Cause
It returned at the first mistake that it found itself. An empty name made a URL of another route.

## Fix
Each such mistake is counted as refused, and the rest are saved.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

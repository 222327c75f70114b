# AL24: A full bucket makes a firing rule say `ok`

- **State:** fixed
- **Test:** `tests::faults::a_state_that_the_bucket_refuses_is_shown`

## How it showed
Independent testing of commit 040acfe7. The webhook heard a firing, and `/api/v1/alerts` said `ok`.

## Cause
The API read only the bucket.

## Fix
It also asks the query nodes for any newer copy.

## Cost
A call to each query node for each request, which waits up to 3 s for one that hangs.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

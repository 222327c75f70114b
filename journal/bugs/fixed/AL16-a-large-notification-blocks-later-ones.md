# AL16: One notification that is too large blocks all later ones

- **State:** fixed
- **Test:** `tests::delivery::a_request_that_is_too_large_is_made_smaller`

## How it showed
Independent testing of commit 040acfe7. A request of 500 alerts got a 413, and was repeated for ever.

## Cause
Requests were bounded by count alone.

## Fix
A request has about 512 KiB at most, and is halved at each 413. A single alert that is refused goes without its description and link.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

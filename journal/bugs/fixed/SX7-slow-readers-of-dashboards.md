# SX7: Slow readers of the saved dashboards exhaust a node

- **State:** fixed
- **Test:** `saved::tests::a_list_is_written_one_document_at_a_time`

## How it showed
Independent testing of commit 040acfe7. 120 slow readers of 8 MiB of dashboards took a node of 512 MiB to 1,039 MiB.

## Cause
Each reply was a whole copy, outside the budget for replies.

## Fix
The list is streamed from the library's shared documents, one at a time.

The budget for replies was turned down: it would refuse readers, and only query nodes have it.

## Cost
The reply has no `Content-Length`.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

# AX9: The trail calls failed and abandoned queries a success

- **State:** fixed
- **Test:** `access::audit::an_event_has_the_failure_that_its_reply_carries_within_a_200`

## How it showed
Independent testing found it. A failed Flight statement, and a streamed search that timed out or was abandoned, had the status 200.

## Cause
"How a request ended" had two definitions. The metrics took the end of the body, and the trail the head of the reply.

## Fix
The guard hands its entry to `outcome`, which ends it with the status that the metrics get. A failed tool of MCP, which had the same fault, now reports its status there too. So does a panic, which was a 499.

## Cost
None.

## Checks
The test failed before the fix and passes after it. The outside script still fails its check of a hang-up, and is wrong there: its client's timeout is for each read, and previews keep coming, so it never hangs up and gets the 504 after 4 s. With `curl --max-time` in its place, all three checks hold. No test goes through every route with every ending yet.

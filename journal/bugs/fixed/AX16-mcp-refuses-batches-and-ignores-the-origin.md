# AX16: MCP refuses batches, and ignores the origin

- **State:** fixed
- **Test:** `access::browsers::mcp_takes_a_batch_and_no_call_from_another_origin`

## How it showed
Independent testing found it. It agreed to the revision 2025-03-26, which demands both.

## Cause
The route read one object, and the guard checks origins only for cookies and for nodes without keys.

## Fix
A batch of up to 32 messages is answered in turn, and the route checks the origin. Offering only later revisions would have turned away clients that work today.

## Cost
None.

## Checks
The test failed before the fix and passes after it, and so does the outside script.

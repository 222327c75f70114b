# AX7: A node that is cut off from the bucket locks signed-in people out

- **State:** fixed
- **Test:** `sign_outs::tests::a_node_that_loses_the_bucket_before_its_first_session_goes_by_what_it_saw`

## How it showed
Independent testing found it. A node that had served no session before it lost the bucket gave every signed-in person a 503.

## Cause
Sign-outs were first listed for the first request with a session.

## Fix
A node lists them from its start, every 5 s. Listing once at the start would have let an idle node in an outage accept every session that was signed out since.

## Cost
With sign-on, an idle node makes 17,280 listings a day, as a busy one did.

## Checks
The outside script fails before the fix and holds after it. The test was written with the fix, and was not run without it.
The older test had a node without a list learn of a sign-out at once. Only a new node now has no list, so it starts that node after the sign-out.

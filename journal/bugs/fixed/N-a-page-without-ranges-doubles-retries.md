# N: A gateway's page that ignores ranges doubles retries

- **State:** fixed
- **Found by:** a tester of the fix of [a gateway's pages](N-a-gateways-page-acknowledges-a-put.md), on real processes with nginx. 831e09a does not have it
- **Test:** `a_gateways_page_is_neither_an_object_nor_a_listing`, which now reads a range too, and fails without the fix

## How it showed
The bucket gave 503 for the objects of ids, and nginx turned those into `return 200 "<html>…"`. After 20 s a retry of 50 spans was stored again.

## Cause
The client fails a 200 to a ranged GET before its form is judged. That error passed for the bucket's own, so the ids were taken for unreadable, and passed over. The rule about HTML, which that fix removed, had come first.

## Fix
A failed read counts against its object only if it has a status. Any other error is an outage (`store/src/authenticity.rs`).

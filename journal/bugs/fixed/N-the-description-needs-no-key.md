# N: `/api/v1/openapi.json` needs no key

- **State:** fixed
- **Test:** `access::keys::every_route_needs_a_key_with_its_scope`

## How it showed
A check from outside got a 200 for it with no key, an unknown one, and one that may only write. docs/access.md opens only `/ready` and the web UI's files. The description holds nothing of any tenant's.

## Cause
The policy exempted it. The test took its routes from the text of one function, and this one is declared elsewhere.

## Fix
It needs `read` or `admin`. The test takes its routes from the description, which another test holds equal to the router's.

## Cost
A generator of clients needs a key, if the node has any.

## Review
A second engineer read the change and ran its test. That is stricter than it was: `every_route_is_described` holds its list equal to the router's. Nothing in the web UI fetches the description.

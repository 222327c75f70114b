# AX2: Usage shows a limited reader the messages of other services

- **State:** fixed
- **Test:** `signon.test.ts`, "each scope reaches the services of the groups that give it, and no others"

## How it showed
Independent testing found it. Someone with `admin` by one group and `read` of `cart` by another read the patterns of `payments`.

## Cause
A principal had one set of scopes and one of services, each united over the roles that open the route. So `read` from one role met every service from the other.

## Fix
A principal holds `Scopes`: each scope with the services that it reaches. `may(scope)` is true only if that scope reaches all that the request can see, so a route that asks nothing finer errs on the safe side. Usage asks what `read` reaches.
Forwarded queries carried `is_admin`, which no query reads. It is deleted.

## Cost
None. A successful look at usage still leaves no audit event, as the manual says.

## Checks
The test failed before the fix and passes after it, and so does the outside script.

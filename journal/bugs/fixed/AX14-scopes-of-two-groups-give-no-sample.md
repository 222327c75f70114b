# AX14: `read` and `purge` from two groups give a dry run no sample

- **State:** fixed
- **Test:** `signon.test.ts`, "scopes of two groups add up on one route"

## How it showed
Independent testing found it. The sample was there only if one group had both scopes.

## Cause
That of [AX2](AX2-usage-shows-a-limited-reader-other-messages.md): only the roles that open a route gave scopes.

## Fix
The same. Someone whose `read` is limited gets no sample, since the purge sees all services.

## Cost
None.

## Checks
The test failed before the fix and passes after it, and so does the outside script.

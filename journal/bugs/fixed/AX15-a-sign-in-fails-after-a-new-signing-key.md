# AX15: A sign-in fails just after the provider changes its key

- **State:** fixed
- **Test:** `signon.test.ts`, "the provider's new signing key counts at once"

## How it showed
Independent testing found it. For up to 10 s, sign-ins ended in a 401.

## Cause
The keys were cached with the rest of the discovery, so that strangers could not flood the provider.

## Fix
They are fetched anew after each exchange of a code, which only the provider can make succeed. Fetching only for an unknown `kid` would miss a provider that keeps its `kid`, as the test's does.

## Cost
Two more requests to the provider for each sign-in.

## Checks
The test failed before the fix and passes after it, and so does the outside script.

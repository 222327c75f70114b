# N: A tenant at its limit cannot replace a document

- **State:** fixed
- **Test:** `library::tests::a_tenant_at_its_limit_can_still_replace_a_document`

## How it showed
Independent testing of commit 040acfe7. Near 8 MiB of dashboards, saving one unchanged or smaller got a 400. Saves at once could also pass the limit.

## Cause
The document that a save replaces was counted too. The running total was read and written in two steps.

## Fix
It is left out, and a document may always keep its size. The total grows under one lock. Saves through several nodes, or during a recount, can still pass the limit a little.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it.

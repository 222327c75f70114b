# TK3: A link names no tenant, and shows another's rows

- **State:** fixed
- **Test:** `web/e2e/tenants.test.ts`, all six

## How it showed
Independent testing found it. Release 0.2 has it too. Someone has the tenants `eu` and `us`. A rule of `us` fired for 9 errors, and its link showed them "1 log", of `eu`. So did a copied link, and a tab of `us` that was reloaded after `eu` had been chosen in another.

## Cause
The tenant lived only in the browser's storage. No address had it.

## Fix
A tab has one tenant while it is loaded. The address names it, or else `/api/v1/me` does, and `href`, which makes every address, writes it. That holds for someone with one tenant too, since their colleague may have two. The stored choice serves only an address that names none.

An alert's link gets its tenant as it is given out, to a receiver or by `/api/v1/alerts`. So no stored byte changes, and the alerts that 0.2 raised get it too, as does that of a failing rule.

Three more of the kind were fixed with it:
- A refused tenant sent the tab to the person's first one. For a link, the page now says that it cannot read that tenant.
- A choice that someone else had left in the browser dropped the search of a link.
- A purge's dialog did not name its tenant.

## Cost
Addresses are longer. A link that was made before still names no tenant, and a node of 0.2 ignores the name. An address that is copied before `/api/v1/me` has answered lacks it too, so that request is repeated while it fails.

## Checks
Each test was seen to fail before the fix. The outside script holds after it.

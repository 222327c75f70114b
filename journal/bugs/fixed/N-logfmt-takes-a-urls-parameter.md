# N: `parse logfmt` takes a URL's parameter for the line's own pair

- **State:** fixed
- **Test:** `tests::logfmt` in `stratum-extract`

## How it showed
Read in the code: of `GET /orders?status=open status=200`, the field `status` was `open`.

## Cause
The first `status=` won, whatever punctuation came before it.

## Fix
A pair after `?` or `&` counts only if the line has no other of that key.

## Cost
None.

## Review
A second engineer saw `open` on a node of 646a48f, and `200` with the fix, and found no fault. The test failed without the fix.

# N: A span whose `service.name` is a map is doubled across an upgrade

- **State:** fixed
- **Found by:** a tester of 08b98cda, by reading
- **Test:** `identity::tests::a_span_whose_service_is_an_unsorted_map_has_its_former_id_too`. On real nodes the case fails on 08b98cda, and holds with the fix

## How it showed
A node of c796b1d and a new one were each sent the same 20 spans, and stored 40. That takes a `service.name` that is a map, or holds one, with keys out of order.

## Cause
[Keys are now hashed in order](WR1-keys-in-another-order.md). Logs also get the ids that they had before, but spans did not, since their ids cover no attribute. They do cover the service's name.

## Fix
A span gets its former id too, where that differs (`dedup/src/identity/former.rs`).

## Review
A second engineer sent such spans to both an old node, of c796b1d or 831e09a, and a new one, and some again after recoveries. Each was stored once.

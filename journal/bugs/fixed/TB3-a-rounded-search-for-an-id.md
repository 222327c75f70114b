# TB3: A rounded search for `field:id` ends before the log

- **State:** fixed
- **Test:** `tests::an_id_is_named_in_any_field_or_relation`, `search_corners::a_rounded_search_says_if_it_ends_early_and_never_does_so_for_an_id`

Independent testing found it. Under load, `order:pay_8f3a77c1` ended up to 55 s ago, and missed a log that the bare id found.

**Cause.** It asked whether the index could answer the whole search by ids. A plain name also looks in the resource, for which it cannot.

**Fix.** `Search::names_an_id` asks whether any term that is not negated has an id, in any field, step or relation.

**Cost.** Such searches now scan the newest rows. That includes a pod's name that looks like an id, but no service or host.

The script that first showed it holds. The tests were not seen to fail.

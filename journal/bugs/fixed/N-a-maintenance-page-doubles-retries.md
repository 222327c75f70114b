# N: A gateway's page passes for damaged ids, and retries are doubled

- **State:** fixed
- **Found by:** a tester of the fixes of WR2 and WR4, on real processes
- **Test:** `a_gateways_page_is_neither_an_object_nor_a_listing` and `a_gateways_page_never_passes_for_damaged_ids`. The case that showed the bug doubled 100 spans without the fix.

## How it showed
A gateway answered every read with a maintenance page and a 200, for 0.2 s. Spans that were retried then, or later, were stored twice.
Under a longer one, nodes called sound data files and the lease damaged, and one that was starting exited.

## Cause
The page passed for the object, which so seemed to end early. The leader took those ids for lost, and cached that. For a listing it passed as an empty one.

## Fix
A read that gets HTML, or a listing that is none, is an outage (`store/src/absence.rs`). And whatever the reply's type, ids count as damaged only if the bucket then says `NoSuchKey` of a name that never exists (`check_no_stand_in`).

## Cost
One more GET after each attempt that finds ids lost or damaged. An object that was copied into a store with the type `text/html` cannot be read.

## Later
Pages of other types, and pages in reply to writes, were [cured afterwards](N-a-gateways-page-acknowledges-a-put.md), which replaced the rule about HTML.

# TP3: A purge for one service erases the histories of rules that do not read it

- **State:** fixed
- **Test:** `tests::judging::a_purge_spares_what_a_rule_still_says_and_the_groups_of_other_services`, and `a_search_reads_a_service_unless_its_terms_rule_that_out` in `stratum-search`
- **Caused by a fix:** eb217962, which [TO2](TO2-a-narrower-purge-erases-more-history.md) mended in part

## How it showed
Independent testing purged `service:web user:alice env:prod`. Of six rules that read only `shop`, five lost their histories: those that named it in `filters`, in a list or with a star, or had another measure or a second step.

## Cause
Which services a rule reads was taken from the test for whether it can share a search, which knows only the simplest form.

## Fix
The compiled search, with its filters, gives a selector of the services and levels that it can match (`Search::selector`). That also decides whether a purge has taken rows from a rule's windows.

## Cost
None.

## Checks
The outside script failed before and holds now. The tests were not run without the fix.

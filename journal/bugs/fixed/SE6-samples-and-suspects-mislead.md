# SE6: `/difference` blames hosts that do not differ, and suspects judge unfinished traces or show another error

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::hosts_that_log_equal_lines_at_whole_seconds_do_not_differ`, `traces_that_may_still_be_arriving_are_not_judged`, `the_evidence_is_the_new_error_though_an_old_one_begins_alike`

## How it showed
Of eight equal hosts with times in whole seconds, one was given 20% against 11%. A selection of the last 20 s blamed a healthy service whose spans were on their way. The evidence for a new error found only an old one with the same first 200 bytes.

## Cause
Equal rows are drawn together, yet each counted as separate evidence, and the sample's limit broke ties by chance. A short selection left out only a quarter of itself. Messages were keyed by their start.

## Fix
A sample only proposes values; each is then counted in all the rows, and the answer has those shares. The more rows were drawn together, the less it takes to be proposed. Ties are broken by every column, for `/fields` too. The last 15 s are always left out, and a selection within them is a 400. Messages that begin alike still count as one, and [the search is for their shared start](N-a-suspect-shows-another-error.md).

The first fix keyed messages by their whole pattern. `real_faults` then counted 5 false alarms where it allows 3, since the ends of long exceptions vary, so that was undone. A new error that only takes the place of an old one with the same first 200 bytes is therefore still no suspect.

## Cost
A sampled `/difference` makes up to 63 more counts, which summaries answer for simple searches.

## Review
A second engineer asked `/difference` about a burst among 1.3 million spans, with and without a relation. It named the burst's services and no others.

# N: A recovered log without a time may expire early

- **State:** partly fixed
- **Test:** `rebuild::tests::of_two_tries_of_a_request_the_later_is_kept_unless_it_is_damaged`, `rebuild::tests::known_issue_of_two_tries_that_overlapped_the_earlier_stamp_may_be_kept`

## How it showed

The guarantees admitted it. A log without a time is stamped on arrival. If its first try was uploaded and never committed, and its retry was acknowledged, `stratum recover` kept the first, with the earlier stamp.

## Cause

Of two uploads that share a row, the older kept it.

## Fix

A file that some merge has read was committed, and keeps its rows. Otherwise the newer upload does. What is left needs the stamp of each request in the lineage, and the choice made by request and not by file.

## Cost

None.

## Still open

If two tries of a log without a time were being flushed at once, and the catalog is lost before either is merged, `stratum recover` may keep the earlier stamp. The log then expires that much sooner, by about the length of a flush. Give logs a time to avoid it.

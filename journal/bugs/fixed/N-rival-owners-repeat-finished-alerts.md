# N: Rival owners announce finished alerts again, and repeat their ends

- **State:** fixed
- **Test:** `tests::faults::an_owner_that_resumes_repeats_nothing_to_a_webhook`
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
In a judged record under faults, the same `resolved` arrived up to eight times, and alerts that were over were announced again.

## Cause
A node that resumes judges the windows that it missed before its write fails. The merge kept all that it had raised, with no receipts. And each merge with a copy in which an alert still fired made another end.

## Fix
`Announced` gives an ended alert the receipts that the other copy's deliveries imply. Its end is sent again only if this copy may have sent its start after the other's end. For a webhook the time of the last start decides that. Alertmanager is renewed all the time, so it gets the end again.
A node also keeps its own receipts when it takes over the other's copy.

**What failed.** Dropping equal notices from one request lost an end, when a rule's labels changed and changed back (seed 174). Whole alerts are compared now.

Rivals that cannot merge before they send still repeat a notification, as the manual allows.

## Cost
8 more bytes for each past firing.

## Checks
The test fails on e4404e80 and passes now.

# XG1: journald's default priority hides a service's errors

- **State:** fixed
- **Found by:** independent testing, before any release had it
- **Caused by:** the fix of [WF15](WF15-journalds-priority-is-lost.md)
- **Test:** `logparse::tests::fields::a_messages_level_outranks_the_priority_under_which_journald_filed_it`

## How it showed

journald files all of a service's output under priority 6. In Vector's form by `_bulk`, `ERROR payment failed order=17` was INFO and had no fields, and a mute of `info` rejected it. Vector itself was not run.

## Cause

A document's message was read only if the document had no level, and `PRIORITY` had become one.

## Fix

Where `PRIORITY` gives the level in a shipper's object, a document's message or a wrapped `log` is still read. Its level wins, as it does over syslog's priority.

## Cost

None. journald's own form, with `MESSAGE`, goes by its priority alone, as it did in release 0.4.

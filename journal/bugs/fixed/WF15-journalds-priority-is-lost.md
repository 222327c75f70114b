# WF15: journald's priority is lost once a shipper renames the message

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::objects::journalds_priority_is_the_level_whatever_its_message_is_called`

## How it showed

An entry with `PRIORITY` 3 in Vector's form had no level. Vector itself was not run.

## Cause

`message` and `timestamp` gave the line to another logger, which has no `PRIORITY`.

## Fix

`PRIORITY` counts beside any of four fields that only journald has, if no other member is the level.

## Cost

None.

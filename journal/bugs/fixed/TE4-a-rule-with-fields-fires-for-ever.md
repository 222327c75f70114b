# TE4: After the upgrade, a rule whose `fields` hides a group fires for healthy services

- **State:** fixed
- **Test:** `tests::upgrade::a_group_that_now_has_more_labels_has_not_fallen_silent`
- **Caused by a fix:** AL12

## How it showed
Independent testing found it. `stats count() by service, zone | fields service, count` with `below: 1` fired for every service after a rolling upgrade, and never stopped.

## Cause
Release 0.2 remembered the group `{service}`. It is now `{service, zone}`, so the old one looked silent.

## Fix
A group that only 0.2 has seen is dropped once a group with its labels and more has rows.
Asking the new search for the old groups, as after an edit, was turned down: it would also have ended the alert of a service that is really dead.

## Cost
A group whose `zone` is absent, and which fell silent before the upgrade, looks the same, and is dropped if its service has rows in a zone.

## Checks
The test failed before the fix, and passes after it.

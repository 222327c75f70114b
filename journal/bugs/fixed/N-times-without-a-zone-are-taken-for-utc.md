# N: Times without a zone are taken for UTC, in silence

- **State:** fixed
- **Test:** `tests::zones` in `stratum-logparse`; `cli::reading::a_time_without_a_zone_is_in_the_machines_and_is_stored_once_in_any`

## Cause
`--zone` was an offset, and by default zero.

## Fix
[They are in the machine's zone](../../lines-that-were-lost-or-misread.md#times-without-a-zone), which is printed. No uid depends on it, so no line is stored again.

## Cost
Whoever loads files in UTC on a machine that is not must now give `--zone UTC`.

# LG4: `sort observed_time` puts a whole second after its fractions

- **State:** fixed
- **Test:** `search_fields::observed_times_are_sorted_and_measured_as_times`

Independent testing found it. `sort -observed_time | limit 1` gave the oldest of five logs. `max(observed_time)` was null, and the SQL of `observed_time:2027-01-09T*` found nothing.

**Cause.** An attribute may share a minor column's name, so a step sees the column as text. That had 0, 3, 6 or 9 decimals, and SQL's cast wrote it in yet another way.

**Fix.** A time's text always has nine decimals, by one format that the scan and the shown SQL share. So texts are in the order of times. `min` and `max` take the column itself.

**Turned down.** Keeping the column's type in steps would not have held after `parse json`, where a line's own key may hide it.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.

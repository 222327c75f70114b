# One value and one order for a field

**Problem.** A field can be filtered, sorted, measured, grouped and listed by `/values`. Each of those had its own idea of where a name is looked for, and of what `5s` is under `took_ms`. Independent testing found nine ways in which two of them disagreed.

| rule | its one definition | it replaced |
|---|---|---|
| Where a name is, and what `parse` hides | `Field` in `search/src/field.rs`: `any_place` and `any_member` for filters, `value` for steps, `all_values` for `/values` | a public list of places, which each caller joined in its own way |
| A key's unit, and a bound | `Quantity` in `extract/src/quantity.rs` | two functions in the compiler, and two tests in the scan |
| The order of values | `SortForm::all_of` in `search/src/order.rs` | the scan's keys, a comparison in memory, and SQL that was written by hand |

Groups are sorted by putting the scan's own evaluator to their keys, as a `where` after `stats` already did. A fourth copy of the order, tied to the others by a test, was the other choice.

**What else changed with it.** Groups sorted `host`, `service`, `name` and `body` as numbers first, and rows by their bytes. Both now do the former. Both sort ids by their bytes, and put a level that is not known last.

**A wrong guess.** We first meant to use only scalars that the last release knows, since its nodes are peers during an upgrade. But nodes share a scan only if `STATES_VERSION` agrees, and no predicate is stored. So that version rose, and `Scalar::Union` and `MemberTest::Range` were added.

**Costs,** none of which was measured. A sort of groups by a text evaluates six forms of each key. A sort of rows by one of those four columns has twelve keys in place of two. While two releases run, each has only its own nodes to share a scan with.

**The test** is `search_fields::filters_sorts_measures_groups_and_values_agree_on_random_rows`. It puts random numbers, durations and texts in a log's line, its attributes and its resource. It checks all five uses, and the SQL that each shows, against a model.

# PG4: Each change of any rule restarts the grace period of all

- **State:** fixed
- **Test:** `state::rules::tests::a_rule_drops_its_rows_however_often_others_change`, `state::rules::tests::only_what_was_hidden_for_the_whole_grace_is_dropped_and_it_stays_hidden`

Independent testing changed one service's rule twice in each grace period. Another rule then never freed anything.

**Cause.** Each policy had a new clock, and only the last one's counted.

**Fix.** A change carries each running clock over, with a policy that keeps every row as long as the old and the new one both do. That is the two lists merged in order, where a rule of both has the longer retention and any other rule keeps its rows.
Those are ordinary generations, so 0.2.0 reads their floors rightly, and no feature level is needed.

To age each class from the oldest policy that has it was turned down. A class's selector names every earlier rule, so the default class, which has most rows, changes with every rule that is added.

**Cost.** Up to 16 more policies in the catalog's head, for a grace period after that many changes.

The unit tests need the new code, so they were not seen to fail. The outside script failed before and holds now.

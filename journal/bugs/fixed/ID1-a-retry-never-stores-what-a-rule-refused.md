# ID1: A retry never stores what a retention rule once refused

- **State:** same as PG1
- **Test:** `removal::rules::a_retry_stores_just_what_a_rule_once_refused`

Independent testing found it. [PG1](PG1-records-that-a-rule-refused-are-never-stored.md) has the cause and the fix. Its outside script failed before and holds now.

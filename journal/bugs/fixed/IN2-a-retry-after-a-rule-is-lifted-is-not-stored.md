# IN2: On the other inputs, a retry after a rule is lifted is acknowledged and not stored

- **State:** same as PG1
- **Test:** `removal::rules::a_retry_stores_just_what_a_rule_once_refused`

Independent testing found it. [PG1](PG1-records-that-a-rule-refused-are-never-stored.md) has the cause and the fix. Its outside script failed before. It now shows nothing, since it takes Loki's 204 to mean that all was stored, and CV28's fix answers a partly expired push so. A copy that demands that 204 of the first try, and still counts 11 rows after it and all 21 after the retry, holds.

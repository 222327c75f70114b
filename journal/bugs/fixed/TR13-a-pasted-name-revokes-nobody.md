# TR13: A name that is pasted from the audit trail revokes nobody

- **State:** fixed
- **Test:** `claims::tests::a_person_is_known_by_a_name_that_is_pasted_from_the_trail`

A lead of independent testing. A `[[person]]` named `user:ann@example.com`, as the trail and `/me` spell it, or with a space at its end, matched nobody. Her sessions went on, and nothing said so.

**Fix.** The name is trimmed, and read both with and without `user:`. A misspelt name still revokes nobody, since a node knows no list of people.

The test was not run against the old code.

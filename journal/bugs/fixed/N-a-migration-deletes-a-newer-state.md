# N: The move to level 2 deletes a state that its last owner has just written

- **State:** fixed
- **Test:** `tests::simulation`, seed 138 with pauses
- **Caused by a fix:** 3aeed32a, the new state of alerts

The alerts' simulation found it. A node comes back from a cut just after `stratum upgrade`. It writes the ends of its failures to the old object, which the migration had read already and then deleted. The webhook never heard them.

**Fix.** The migration deletes an object only if it is still the version that it merged. Buckets have no conditional deletion, so a write between that look and the deletion can still be lost.

That seed failed before the fix and passes now.

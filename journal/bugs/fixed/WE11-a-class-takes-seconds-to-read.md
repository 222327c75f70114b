# WE11: A character class takes seconds to read, and keeps others out

- **State:** fixed
- **Test:** `tests::a_class_is_read_in_one_pass`

Found by independent testing. Two selectors with the class `[[:[:…a]` of 120 kB took 40 s of CPU, and another service's count timed out.

**Cause.** At each `[:`, the rest of the expression was searched for `:]`. That ran several times for a query, on the threads that serve everyone.

**Fix.** The place of the last `:]` is found once, for all classes, so no search fails. A query is now also parsed on a thread of its own, since compiling its expressions may take a third of a second.

**Cost.** Each request changes threads once more.

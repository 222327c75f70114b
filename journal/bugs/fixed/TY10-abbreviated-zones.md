# TY10: `event.timezone: PST` is read as UTC, and Manila's `PST` as California's

- **State:** fixed
- **Test:** `inputs::tests::a_documents_zone_may_be_an_abbreviation`, `cli::reading::the_machines_zone_chooses_a_names_meaning`

Found by independent testing. The documents were stored 8 hours early, and Manila's lines 16 hours ahead, even with `--zone Asia/Manila`. Release 0.2 does the latter too.

**Fix.** A document's zone may be any name that a line's may. A place in `--zone` chooses among a name's meanings if its own time has that name. The tests were written with the fix.

**Still open.** Without `--zone`, the machine's zone does not choose, since only its offset is known. To go by that would read Chicago's `CDT` as Cuba's on every machine in New York.

**Outcome.** The machine's zone has a name after all: that in `TZ`, or the one that `iana-time-zone` finds. A rule of POSIX such as `PST-8` has the abbreviation in its text.

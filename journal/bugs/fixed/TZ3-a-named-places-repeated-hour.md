# TZ3: Lines that name their place are an hour early in the second pass of the repeated hour

- **State:** fixed
- **Test:** `tests::zones::lines_that_name_their_place_have_both_passes_of_its_repeated_hour`
- **Caused by a fix:** [TY3](TY3-a-line-that-names-its-place.md)

Found by independent testing, with PHP's `[01-Nov-2026 01:10:00 America/New_York]` on a machine in New York. One hour was empty, and the one before had both passes.

**Cause.** A place became a fixed offset, so the order of the lines was no longer asked.

**Fix.** A place whose clocks agree with `--zone` at that reading counts as no zone, as it did before.

**What remains.** Under another `--zone`, the second pass is an hour early. Release 0.2 had all such lines hours off.

The test was written with the fix. The script that first showed the bug failed before it, and passes now.

**Outcome.** A stated zone is now a `TimeZone` and no offset, and a second meaning belongs to any time, not only to one without a zone. That deleted the comparison with `--zone`, `LocalTime` and `TimeZone::repeats`.

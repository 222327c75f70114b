# Fixing the bugs of release 0.4, and testing the fixes

Independent testing of 2d182926 had left 126 bugs with ids that begin with W. This is the account of the first pass over them. [The list](bugs/README.md#since-2d182926) has a file for each. All the testers and second readers were models, which had not seen the journal or the designs.

## The counts

| | found | fixed | partly fixed, or open |
|---|--:|--:|--:|
| Known at the start (W) | 126 | 117 | 9 |
| New, in release 0.4 (XA to XC) | 31 | 21 | 10 |
| New, in testing the fixes (XD to XG) | 38 | 20 | 18 |
| New, by the project's own tests and while mending (N) | 7 | 2 | 5 |

**The fixes caused 33 of those 76 new bugs.** Of the 33, 20 are mended, 7 are narrowed and 6 are as they were found.

The nine of the first row are WG8, WE12, WE15, WL3, WL13, and WL8 to WL11, which are about speed. Several that count as fixed have a stated remainder, such as WF8, WF10 and WC3. WD1 counts as fixed, though the mend of [XF4](bugs/XF4-a-purge-rejects-other-logs-of-its-time.md) brought it back for times that are no finer than milliseconds. Four of the ten in the second row are losses in other programs, which the manual now states.

## What the fixes caused

| area | caused | what they had in common |
|---|--:|---|
| Identity | 10 | Where older rows had no evidence, a rule guessed from the time and the first line, and left out logs that were new. The mends guess only at times that are finer than a millisecond, so each keeps a narrow form |
| Masking | 10 | One reader of values replaced many cases, and the property test drew only well-formed texts. Random passwords and cut lines found the leaks in minutes |
| Lines | 7 | Each new rule for where a log ends was right for its example, and too wide |
| Retries and surges | 3 | The limit on bodies guesses that a link is full, and a bounded check keeps nothing between tries |
| Alerts | 2 | Both came from giving a silent group's wait to its heirs |
| Admission | 1 | A limit depended on what others were doing at that moment |

Nearly all were found by giving one input to the last release and to the new build. That comparison should be part of writing such a fix, and not only of testing it.

One of the ten in identity has no file. The mend of XF6 (fd5aec80) read the body of every row that it looked up, so the lookup of a retried span panicked. Nine tests of the full suite failed on it, among them `accidents::resending::records_whose_ids_are_lost_are_known_by_their_rows`, and 1fbd13b6 fixed it. The mend had been merged before the full suite ran on it.

The main wrong guess was that the parser could change at every feature level, once names came from what was sent. A node of release 0.4 still goes by its own joining, so [XF2](bugs/XF2-a-retry-across-releases-loses-rejected-lines.md) needs the new joining to wait for level 4.

## What was not done

- Many new tests of the first fixes were not seen to fail without them. Their evidence is the outside script, which failed on the last release. Those of the web UI, purges, retention, and most later mends were seen to fail.
- The mends of XD to XG have had no independent test, and [four changed tests](changed-tests-since-0.4.md#what-was-done-about-it) no second reader.
- Many open bugs have no test yet. [The known issues](../docs/known-issues.md) say which.
- Nothing was timed: not the main benchmark, and not what these fixes cost. Nothing ran on real machines. The fault checks ran on busy cores, but for those of the test suite.
- A second reader listed [38 rows of promises](changed-tests-since-0.4.md#narrowed-promises) that are narrower than was meant. Most are a fix's price or a limit that is newly admitted, and each still needs a verdict.
- These were not attempted: KA6, KA9, KA15, KA16, KA18, KA21, KN65 to KN67, KN78, KN111, KN127, LQ1, VA1, CV19, CV25, PG12, HD4 to HD6, WP13, and making `code:200` find `200.00`.

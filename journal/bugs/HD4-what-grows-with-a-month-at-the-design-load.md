# HD4, HD5, HD6: What grows with a month at the design load

- **State:** open
- **Test:** none

A review of the design load found these by reading, computing and simulating. No store of that size has been run, and no fix has been tried.

| | what happens | what might cure it |
|---|---|---|
| HD4 | Logs' summaries weigh 12M a second, and the test in `compact/src/policy/derived.rs` stops at 4.5M. Their merges then take 11 cores, and `PARTS_AT_ONCE_MAX` holds them back. A term lies in 22 objects by the evening, and a past day keeps 34,000 | Keep fewer rare phrases, or cut into more parts. In simulation, a cap of 16 took 15 to 22 cores and left as many objects |
| HD5 | Thirty days are about 3M entries, twice what was tested. That is 1.6 GB on each node that holds them, [without a budget](KN67-the-catalogs-entries-are-not-budgeted.md). A cold leader needs 18 s | Cure HD4, which is a third of them |
| HD6 | Each sweep lists every object, in 1,400 pages for the data alone, and writes the whole catalog twice. That is 700 MB, with four minutes between sweeps | List daily, and delete replaced files without a listing. But the listing is what shows that a replaced file has the last copy of its rows, so the outputs of those merges would have to be checked instead |

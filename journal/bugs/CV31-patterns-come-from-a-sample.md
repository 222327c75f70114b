# CV31: Beyond a million logs, a rare pattern is not listed

- **State:** open
- **Test:** none

An independent reading of the journal and the manual listed it. `/patterns` then lists only the patterns of a sample, and `/difference` and "Find the cause" are estimates.

Each is marked where it is read. By the code, the web UI, the command line and the tools for assistants all show `only_commonest` and `sampled`. Nothing was changed.

Listing every pattern needs them to be taken from the summaries' templates, with a bound on their number. That was not tried. A test needs over a million logs, and there is none.

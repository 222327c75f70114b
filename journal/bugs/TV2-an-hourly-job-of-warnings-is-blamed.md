# TV2: "Find the cause" blames an hourly job that logs only warnings

- **State:** open
- **Test:** none yet. An outside script showed it
- **Caused by a fix:** that of TR6

Found by independent testing. For a day, a job logged a warning a second for one minute of each hour. `--since 5m` over one run named it, for 13 times as many as usually. `--since 1h` named nobody, and nor does 46e06746.

**Cause,** from reading. A flood is compared with the mean of all seconds, and the test of the whole selection does not look for a schedule. No fix has been tried. That of [TR6](TR6-a-flood-of-errors-outside-traces.md) was kept, since it is worse to say that nothing stands out in a real flood.

# WU2: The export of a stale page is not named so

- **State:** fixed
- **Test:** "the file of a stale answer is named so" in `web/e2e/stale.test.ts`

Found by independent testing. Rows, Patterns, Chart and Services saved `stratum.csv` with 5 of 25 records.

**Cause and fix.** Their requests name the first answer's snapshot, so this is [WU1](WU1-a-click-drops-the-stale-warning.md). The earlier test had marked the export's own reply as stale, which no node does.

Every part of a stale page now knows that it is stale, so a caveat is shown only by the outermost part that has it. That also ended the doubled note on mutes in Patterns.

# TT4: With two ratios, a rule's page still draws another measure

- **State:** fixed
- **Test:** `web/src/records/steps.test.ts`, "a path's slash and a division's make no regular expression"

Found by independent testing of the fixes of TR8 and TR10. The page took the text between two divisions for a regular expression, and so saw one measure.

**Fix.** In a `stats` step, a slash outside brackets always divides.

The test fails without the fix.

# TK7: A panel whose `fields` hides its group shows one figure as the whole answer

- **State:** fixed
- **Test:** `web/e2e/panels.test.ts`: "a panel whose groups are hidden has all their figures"

## How it showed
Independent testing found it. Release 0.2 has it too. `| stats count() by service | fields count` has the rows 70, 20 and 3. Its panel was one large 70.

## Cause
The panel took a table of measures alone to have one row.

## Fix
Figures are drawn only of one row. Several rows without a group are a table, by the same function as in Explore.

## Cost
None.

## Checks
Each test was seen to fail before the fix. The outside script holds after it.

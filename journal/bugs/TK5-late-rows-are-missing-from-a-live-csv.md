# TK5: In Live, listed rows are missing from the CSV and the link

- **State:** fixed. The further rows of a link are no bug: a link is a range, as the page and the manual say
- **Test:** `web/e2e/open.test.ts`: "late rows that Live lists are in its CSV and behind its link", "rows that Live's range has moved past stay in its CSV and behind its link", and "a link from Live is a range, so it has unlisted rows of a late row's time, as the page says"

## How it showed
Independent testing found it. Release 0.2 has it too. Live over the last 15 minutes listed 6 rows, 5 of them from a backlog that was 20 minutes old. The CSV and the link had 1.

## Cause
A tail lists rows of any time, and keeps them. The CSV and the link took their start from the histogram, which moves on.

## Fix
The CSV has the range's rows, and then the listed ones from before it. The link begins at the oldest listed row, if that is earlier.

## Cost
A link holds a range. One that reaches back to a late row also has the rows of that time which were stored before Live began, and which the list lacks. The page says so while it lists such a row. To make the two equal, Live would have to hide late rows, or fill its list with old ones.

## Checks
Each test was seen to fail before the fix. The outside script holds after it.

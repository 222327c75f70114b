# W04: `in_trace:` and `under:` lose rows whose span is over 15 minutes away

- **State:** fixed
- **Test:** `search_corners::relations_reach_as_far_on_every_page_and_in_every_piece`

## How it showed
A job logged for 50 minutes and its last step failed. The pages of `in_trace:(status:error)` stopped at 400 of 1,000 rows. With over 20,000 rows on both sides, counts were too low as well.

## Cause
Spans were looked for within 15 minutes of the times that a cursor or a piece had left, and not of the range that was asked.

## Fix
The reach is fixed once, from the range that was asked, and every piece uses it. A cursor carries that range, since `now-1h` moves between pages.

## Cost
Where both sides are large, each piece now reads the matching spans of the whole range. A cursor has two more parts, and one from an older release is refused.

## Review
A second engineer paged through 25,000 traces whose failed span is up to 100 minutes from their logs: `in_trace:`, `under:` and its negation, in both orders and sorted. Each row came once, and the counts agreed.

# U08: `parse` reads only 64 KiB, and no answer says how far relations reach

- **State:** fixed
- **Test:** `search_corners::parse_reads_the_whole_of_a_long_line`, `search_corners::an_answer_says_how_far_its_relations_looked`

## How it showed
Read in the code, and then reproduced: a field that lay beyond the first 64 KiB of a line was missing, with a 200.
`in_trace:` and `under:` look at spans up to 15 minutes outside the range, as documented, but an answer did not say so.

## Cause
One match of a regular expression cannot be interrupted, so the text was cut to bound it.

## Fix
`parse` reads the whole text. A long search was at first refused, and can now be left at its deadline instead ([P09](P09-widened-limits.md)).
An answer that has a relation gives the times of the spans that it looked at, as `related`. The reach itself stays: without one, each such search would read the spans of the whole retention.

## Cost
A long line takes longer to parse. Replies have one more field.

## Review
A second engineer found that neither the web UI nor the command line showed `related`. The UI now has it beside an answer's cost, and the command line says it once on stderr (`cli::answers::a_search_says_once_how_far_its_relations_looked`).

# N: A pasted line misses itself if it begins or ends with what reads as a filter

- **State:** fixed
- **Test:** `search_corners::a_pasted_line_finds_itself_though_its_ends_read_as_filters`, which failed on 3207f60

## How it showed
Pasted as a search, `level:error the disk is nearly full`, `host:db:5432 is down again today` and `closed, with no traffic (in:0 out:1)` got a 200 without their own row.
So did a line of nothing but pairs, if one was named as a column is: `service=api method=GET path=/x status=200`.

## Cause
[A pasted line is also looked for as text](N-a-pasted-line-misses-itself.md), but a `field:value` at either end was left out of that text, and had to hold as a filter. Pairs did not count towards the four words that make a line.

## Fix
Such ends have two readings, and both are searched: the filters with the rest as text, or the whole as text (`parser/lines.rs`). The second only adds rows that hold the very characters that were typed, so `level:warn` before a line still filters.
Pairs count as words, and a tab between two terms marks a line. `/hints` offers `"host=db-1"` in quotes.

`service:cart` at an end stays a filter, as the documents now say. Rows are stored by service: with the second reading, one such search read 8 row groups of 8 where it had read 1, and it is the commonest search there is.
A line that begins with another service's name than its own is found in quotes.

Of 900 real lines of many formats, 6 missed their row on 3207f60, and 3 after this. Those had `\"` within quotes, which the parser takes for an escape. Such a line is now looked for as it was typed too. As before, 67 are a 400.

## Cost
A pasted line with a filter such as `level:error` or `host:a` beside it reads the text of the rows that the filter would have ruled out. So does a search of four or more words and `key=value` pairs, `service=cart` included.

## Review
A second engineer compared 256 searches on nodes of 3207f60 and of this fix, over one store. Lines with a filter before or after them lost no row by it, and 199 pairs or a line of 8,000 characters got what they had before. The only rows gained had the filter in their text, as `failed to connect to db level:error` at `INFO` has. The UI quotes few values, so a filter that is clicked there has both readings too.

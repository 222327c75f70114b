# N: `stratum ingest` misreads two kinds of level, a dated name and an encrypted file

- **State:** fixed
- **Found by:** testers of 831e09a; all four repeated on 08b98cd
- **Test:** the rows "Docker, of…" and "Python, levelno" of `ingest::reading::tests::the_common_layouts_are_read_rightly`, `ingest::file_identity::tests::a_leading_date_is_no_part_of_the_service`, `ingest::unpack::tests::only_text_passes`. Each was seen to fail without its fix

| how it showed | cause | fix |
|---|---|---|
| A line of JSON within Docker's JSON had no level | it was read as plain text | it is read as JSON. Its text stays the message |
| Python's `"level": 40`, an error, was WARN | few members passed for pino's, whose numbers are one level off | without `pid` and `hostname`, the time must be one that pino writes. Otherwise the number is only an attribute |
| `20270103-app.log` made a service for each day | only dates at the end were taken off | the service lacks a leading date too. The uids still cover it, so nothing is stored again |
| A file that `age` had encrypted was stored as nonsense, with exit 5 | its header is text | it is refused by its signature |

A line that begins with `level` and has its time as JavaScript writes it is the same bytes as pino's, and is read so. Other bytes after an unknown header of text are [still stored](N-text-is-left-out-as-noise.md#cost), since a log may quote them.

## Cost
A file whose name begins with a date, and that was partly loaded before, has its further lines under the new service.

## Review
A second engineer upgraded 40 files with dated names from c796b1d and 08b98cd, and none was doubled. Docker's lines were read rightly. But [pino's and Python's levels were still confused](../N-pinos-and-pythons-levels-are-confused.md), so that rule has changed.

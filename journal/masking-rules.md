# Replacing the guesses of masking with rules

Independent testing of 2d182926 found 21 faults in masking, and its last fix had made three of them. They had two sides: secrets were stored, and good data was destroyed. Nearly all came from two guesses.

1. **Which field came from which text** was guessed from shared words.
2. **Where a value ends** was guessed by seven functions, none of which knew whether it was within a string.

## A field loses the bytes that are marked where it is written

| option | |
|---|---|
| Parse the masked line | It may have lost its time, its names or its JSON, and the row would depend on the setting |
| Change each marked character to another of its class, parse both lines, and compare | No offsets are needed. But a pattern for dates breaks the grammar of an access log, and all its fields would count as masked |
| Have the parser give each field a range | Every tenant pays for it, and the fields of `stratum ingest` and of a Collector have none |
| **List the places of a line's fields only once it has marks, and match them to attributes by name and value** | Chosen. One rule serves our parser, the loader's and a sender's, and the parser's own output does not change |

These were reasoned, not run. `logparse::places` uses the parser's own readers of pairs and formats. It has its own reader of JSON members, since the parser mends bad JSON by rewriting it, which moves offsets.

The first plan was to let a pattern see the whole JSON line, and nothing more. That would have been a new loss: the manual's own `token=\S+` runs to the end of a compact line, and `\S+@\S+` matches all of it. So the narrowest match counts: in a value, or else in a member, or else in the line. For the same reason a line that is not stored has its keys judged by the names of its members. The loose rule for `card.number` in a text would have begun to take `order.number`.

## A value ends with its string

`layers` finds the strings of a text first, and each is read as a text of its own, with its escapes decoded. A mark therefore covers whole escapes, and cannot leave its string.

| what counts as a string | |
|---|---|
| Whatever lies between two quotes | One stray quote, as in `5" disk password="a b"`, turns the text inside out, and the secret is stored |
| Only the strings of valid JSON | Misses logfmt, Python's dictionaries and lines that were cut |
| **A quoted stretch of one line that is set off on both sides** | Chosen. Valid JSON always passes, and a stray or unescaped quote nearly never does |

What is never closed ends with its line. To learn that, the reader must look to the end of the text, and a text could ask for that at each of its keys. Failed searches therefore have a budget of 16 times the text. Beyond it the rest is masked, since only a crafted text gets there.

## Masking changes no identity

Ids, seals and tombstones come from the record as it was sent, so none of this needs a feature level. The one thing that stored rows are found by is a service's name with its cards masked. `mask_in_service_name` keeps exactly what 2d182926 gave, and a test pins it.

The loader sends a JSON line's text as a third item of `stratum.line`, which older nodes ignore. A pipe's log has no such attribute, and an older node would store one. So pipes send it only at feature level 4.

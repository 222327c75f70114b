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

The first plan was to let a pattern see the whole JSON line, and nothing more. That would have been a new loss: the manual's own `token=\S+` runs to the end of a compact line, and `\S+@\S+` matches all of it. So the narrowest match counts: in a value, or else in a member, or else in the line. That went too far, and now holds only for patterns that a space would have ended ([XE6](bugs/fixed/XE6-a-pattern-does-not-mask-its-whole-match.md)). For the same reason a line that is not stored has its keys judged by the names of its members. The loose rule for `card.number` in a text would have begun to take `order.number`.

## A value ends with its string

`layers` finds the strings of a text first, and each is read as a text of its own, with its escapes decoded. A mark therefore covers whole escapes, and cannot leave its string.

| what counts as a string | |
|---|---|
| Whatever lies between two quotes | One stray quote, as in `5" disk password="a b"`, turns the text inside out, and the secret is stored |
| Only the strings of valid JSON | Misses logfmt, Python's dictionaries and lines that were cut |
| **A quoted stretch of one line that is set off on both sides** | Chosen. Valid JSON always passes, and a stray or unescaped quote nearly never does |

What is never closed ended with its line at first, which stored cut private keys ([XE5](bugs/fixed/XE5-a-cut-value-of-several-lines-is-stored.md)). It now ends with its text or string, or before a stack frame. To learn that it is not closed, the reader must look to the end of the text, and a text could ask for that at each of its keys. Failed searches therefore have a budget of 16 times the text. Beyond it the rest is masked, since only a crafted text gets there.

## Masking changes no identity

Ids, seals and tombstones come from the record as it was sent, so none of this needs a feature level. The one thing that stored rows are found by is a service's name with its cards masked. `mask_in_service_name` keeps exactly what 2d182926 gave, and a test pins it.

The loader sends a JSON line's text as a third item of `stratum.line`, which older nodes ignore. A pipe's log has no such attribute, and an older node would store one. So pipes send it only at feature level 4.

By script, 2d182926 stored 900 logs under masking, by five inputs and three kinds of service name, and purged 156 of them. The new code then got them again, whole and in pieces, before and after `stratum upgrade`. None was doubled, and none returned.

## What a comparison with the old code found

Fifty-two awkward lines were masked by both. One got worse: `{"password":NaN,"n":1}` lost `n`, since a value no longer ended at a quote. JSON's next member now counts as the next pair. One difference was accepted: in `"password:" abc` the key's string has ended, so `abc` stays.

That comparison was too small. Independent testing then found nine leaks and losses that these rules had caused, XE1 to XE9, several by random passwords. The wrong guess was that a text has one right reading. Where it has two, both are now masked. A seeded test puts 20,000 random passwords into ten notations: 2,308 leaked or cost a neighbour before, and none does now. It leaves out the characters that end a value in each notation.

## Cost

Microseconds of a node's processor for one JSON line of about 120 bytes by `/api/v1/lines`, with cards, three keys and two patterns. Each is the median and range of three runs of 40,000 lines (measured). The new code was built at opt-level 1 with assertions, and the old one at 3, so only the ratios within a row can be compared, and those only roughly.

| | off | nothing is found | every line is masked |
|---|--:|--:|--:|
| 2d182926 | 5.2 (5.0 to 6.5) | 5.2 (5.2 to 6.0) | 9.8 (9.8 to 9.8) |
| now | 11.0 (8.8 to 11.8) | 14.5 (14.2 to 14.5) | 23.8 (23.2 to 28.2) |

So a JSON line in which nothing is found costs about a third more than without masking, since it is now searched whole as well as by its members. A masked one costs 2.2 times as much as without, where it cost 1.9 times. An optimised build has not been measured.

With 150 tenants of twelve patterns each, a node peaks at 193 MiB, against 708 before and 144 without masking (measured once).

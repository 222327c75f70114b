# Levels that c796b1d read are missed in many layouts

- **State:** fixed
- **Found by:** a tester of the fix of LI1 and LI2
- **Test:** `ingest::reading::tests::a_file_may_show_its_levels_wherever_they_stand`. The command misread such lines before the fix, against a real node.

## How it showed
`level:error` found nothing in `[ERROR/MainProcess]`, `[ERROR shop]`, `*ERROR*`, quoted CSV, after three names, or in pino's lines with another `messageKey`. `(C) 2019` was FATAL, and so was an `INFO` line of JSON with a program's `severity`. A program's `event` beat winston's `message`.

## Cause
A level had to be a field of a known kind, in a header of at most three words, and a file had no way to show another place. Among loggers that fitted a line of JSON equally, the one with the earliest member won, though a program's member may be first.

## Fix
A word in capitals counts wherever it stands, if most lines have one and those differ as levels do (`level::loose`). A header may have any number of columns, or be all in brackets. A letter in brackets needs a time beside it, or most lines to have a level. Of two loggers, the one with the earlier level wins.

## A second pass
The 460 sample logs and 237 layouts, each with mixed levels, with errors only and as one line, were loaded by c796b1d and by this command.
- A file of errors only shows its level if the word stands outside a sentence, or before different words (`a_file_may_have_only_errors`).
- Commas and semicolons part pairs, values may be in single quotes, and a value of `level` counts anywhere that a word in capitals does. These are in the table of layouts.
- Of two fields that spell levels, the one that differs between lines counts (`a_field_that_is_the_same_in_all_lines_is_no_level_beside_one_that_differs`). That and `[DEBUG] ERROR Cart - …` are variants of an outside tester's finding 3.
- A numbered level beside a word is pino's only if it is a multiple of ten, or the line begins as pino's do. Beside `msg` alone it must be the first member, or most lines must have one. Those are variants of finding 10.

## Cost
c796b1d read these, and this does not, since the same text has another meaning. `{"level":50,"message":…}` may be a battery's. One message that is repeated with `ERROR` or `level=error` after two words may be a sentence. `/ERROR/` may be a path.

## Review
A second engineer compared some 30 doubtful lines with c796b1d and 79a50df. [A thread's name or a label could give the level](N-the-second-pass-misreads-lines.md).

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

## Cost
In such a layout, a file that has nothing but `ERROR` lines gets no levels: the word could be part of one repeated message.

# N: An unfinished `.gz` that ends in zeros, or was appended to, gives lines that nobody wrote

- **State:** fixed
- **Found by:** a tester of 831e09a
- **Test:** `ingest::source::tests::an_unfinished_archive_gives_only_lines_that_were_written`

## How it showed
A `.gz` whose second half was zeros, as a crash leaves it, gave thousands of repetitions of its last lines. One that was cut short and then got another member gave garbled lines.

## Cause
An archive that ends before its checksum passed for sound as far as it went. But zeros, and often other bytes, are valid codes.

## Fix
An unfinished archive is read only up to the zeros with which it ends. If it has a later header of gzip where no member ends, it is damaged, and nothing is stored. The tester's script failed on 831e09a, and passes.

## Limits
A pipe is stored as it is unpacked, so damage shows only afterwards, with exit code 5.

# CV23: The warning about a refused export quotes a value

- **State:** partly fixed; the rest is no bug
- **Test:** `access::keys::the_warning_about_a_refused_export_quotes_nothing_of_it`, `cli::follow::the_follower_masks_nothing`

## How it showed
Independent testing read it in the manual. A card number where OTLP or Loki expects a list went into the node's log, where no purge reaches.

## Cause
The warning had the client's whole message, and a parser's error quotes what it could not read.

## Fix
For a 400, the log has Stratum's own two clauses, and not the parser's error that follows them. The first attempt cut at the first quotation mark, and its test failed: the OTLP decoder repeats a value without any.

## What is left
Only the supplied Collector masks values, so nothing masks what `stratum ingest --follow` ships. Masking in the node would be a new feature.

The first test fails without the fix.

**Outcome.** Masking was never promised for the follower. The manual states that reading, and `cli::follow::the_follower_masks_nothing` now asserts it.

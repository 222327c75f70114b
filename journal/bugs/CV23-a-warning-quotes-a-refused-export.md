# CV23: The warning about a refused export quotes a value

- **State:** partly fixed
- **Test:** `access::keys::the_warning_about_a_refused_export_quotes_nothing_of_it`, `cli::follow::known_issue_nothing_masks_a_card_number_that_the_follower_ships`

## How it showed
Independent testing read it in the manual. A card number where OTLP or Loki expects a list went into the node's log, where no purge reaches.

## Cause
The warning had the client's whole message, and a parser's error quotes what it could not read.

## Fix
For a 400, the log has Stratum's own two clauses, and not the parser's error that follows them. The first attempt cut at the first quotation mark, and its test failed: the OTLP decoder repeats a value without any.

## What is left
Only the supplied Collector masks values, so nothing masks what `stratum ingest --follow` ships. Masking in the node would be a new feature.

The first test fails without the fix.

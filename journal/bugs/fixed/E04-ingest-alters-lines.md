# E04: `stratum ingest` alters valid lines, and one JSON line stops a load

- **State:** fixed
- **Test:** `cli::files::a_line_is_stored_as_it_was_written`, `no_line_of_json_stops_a_load`

## How it showed
A number of 20 digits was rounded, one of two keys that flatten alike was lost, and so were the character or the spaces at which a long line was divided. A line with a long key over 4,000 small ones ended the load with a 413.

## Cause
JSON was read into doubles and a map. Pieces were cut by bytes and trimmed. Flattening had no bound, and requests were cut by the size of the text rather than of the records.

## Fix
Members are read as written. A number that would not print the same stays text, and a repeated key gets a suffix. Pieces end between characters, and only a line break is trimmed.
An object stays JSON once its key would be repeated for over 256 KiB, a line whose record would pass 1 MiB is stored as text, and requests are cut by the size of their records.

## Cost
A number such as `1.10` or `1e3` is now stored as that text, not as a double. Trailing spaces are kept.

## Review
A second engineer loaded lines with an empty key, `-0`, 2⁶⁴ − 1, a lone surrogate, lists 100,000 deep, a service of 200 KB and 15,000 keys each. All were stored, and none stopped the load.
`1.0` is stored as a double and shown as `1`, and a first line behind a byte order mark is stored whole, as text.

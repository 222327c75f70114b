# WC7: A purge of cards removes spans for the id of a link

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::the_term_for_cards_passes_over_the_ids_of_links`; in `extract`, `stored_json_is_read_as_masking_reads_its_record`

**What happened.** `stratum.has:card` matched 8 of 4,000 spans with 100 random links each, and the manual's purge removed them.

**The cause.** The column `links` was searched as text, in which an id is 16 hexadecimal digits.

**The fix.** The term reads the JSON of attributes, events and links by names and values, as masking reads the record, and leaves out the ids of links. It thereby also finds groups of digits that a second level of escapes had hidden.

**What it costs.** JSON that has a backslash or a candidate is parsed.

# TC6: One flipped bit in the catalog's manifest doubles retries

- **State:** partly fixed
- **Test:** `system::slate::tests::a_flipped_bit_in_the_name_of_a_segment_is_damage`

Found by independent testing. 
One bit of 119 that were tried turned the name of SlateDB's segment `d`, the id log, into `e`. A node started without those ids. SlateDB's manifest has no checksum, and only the entries are checked against the head.

**Fix.** A leader checks that each segment's name begins the first key of each of its tables. Otherwise it treats the catalog as damaged, and asks for a recovery. The test was not run against the old code.

**What is left.** The rest of the manifest still has no checksum. No other bit is known to do harm in silence, so no test shows one. The head could count the id log's entries, as it does the files.

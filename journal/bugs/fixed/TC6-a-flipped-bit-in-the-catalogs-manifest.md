# TC6: One flipped bit in the catalog's manifest doubles retries

- **State:** fixed
- **Test:** `system::slate::tests::a_flipped_bit_in_the_name_of_a_segment_is_damage` and `so_is_one_anywhere_in_a_manifest_and_to_a_reader_too`

Found by independent testing. 
One bit of 119 that were tried turned the name of SlateDB's segment `d`, the id log, into `e`. A node started without those ids. SlateDB's manifest has no checksum, and only the entries are checked against the head.

**Fix.** A leader checks that each segment's name begins the first key of each of its tables. Otherwise it treats the catalog as damaged, and asks for a recovery. The test was not run against the old code.

The rest of the manifest had no checksum either. A leader now appends one to each manifest, and to each state of SlateDB's compactor (`system/slate_seal.rs`). Leaders and readers, such as `stratum backup`, take a mismatch for damage.
Both are FlatBuffers, whose readers pass over trailing bytes, so release 0.2 reads them as before and no feature level is needed. What 0.2 wrote has only the first check, until a leader of this release opens the catalog.

**Cost.** 20 bytes each. A flipped bit that would have done no harm now asks for a recovery too.

The second test was seen to fail without its fix.

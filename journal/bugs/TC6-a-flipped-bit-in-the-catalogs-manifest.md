# TC6: One flipped bit in the catalog's manifest doubles retries

- **State:** open
- **Test:** none

Found by independent testing. 
One bit of 119 that were tried turned the name of SlateDB's segment `d`, the id log, into `e`. A node started without those ids. SlateDB's manifest has no checksum, and only the entries are checked against the head.

No fix was tried. The head could count the id log's entries, as it does the files, at feature level 2. A checksum at the end of each manifest would cover more, but 040acfe7 must still read them below that level.

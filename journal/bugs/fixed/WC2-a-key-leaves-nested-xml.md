# WC2: A key leaves the XML elements under it

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `a_key_masks_the_elements_under_it`

**What happened.** With the key `card`, `<card><holder>Annabel</holder></card>` was stored whole. So was a `<cvv>` with a long tag.

**The cause.** The value ended at the next `<`, and a tag was read for 128 bytes.

**The fix.** An element ends at its own closing tag, with nesting and CDATA counted. A tag has any length.

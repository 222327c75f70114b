# KA17: A race in a poll's last listing doubles a generation

- **State:** fixed
- **Found by:** reading, when [the races with logrotate](../../following-through-races.md) were fixed
- **Test:** `follow::files::races::neither_race_doubles_a_line_in_the_last_listing_of_a_poll`

## How it showed

It had only been read from the code. With a poll limited to one listing, a `renamecopy` within that listing doubled 400 lines.

## Cause

A listing can find a copy and miss its original, so a poll lists until nothing is new, but eight times at most. What the eighth found was identified all the same.

## Fix

If the last listing still found a new file, all new files of that program stay open and wait for the next poll.

## Cost

A log that is rotated during every listing is not identified until that stops. The model still lacks `olddir`, `dateext` and links, which only the end-to-end sweep has.

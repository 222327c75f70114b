# CV29: A mistyped `--store` becomes a second store

- **State:** partly fixed
- **Test:** `accidents::mistyping::a_slip_for_the_name_of_a_store_creates_no_other`; open: `known_issue_a_wrong_name_that_resembles_no_store_creates_one`

## How it showed
Found by reading the manual. `serve` created a store wherever it found none, and acknowledged records into it. They are not destroyed, but the real store lacks them.

## Fix
An empty place says nothing, but its surroundings may. Before a node creates a store it looks for one whose path differs by one slip, in any part, or that lies directly within (`store/src/lookalike.rs`). If there is one it exits and names it. `--new-store` overrides that.
Numbers and short words are taken to differ on purpose. A listing that fails is waited out, and one that is denied is passed over.

The test was seen to fail without the fix, in a bucket and in a folder.

## Cost
One listing for each part of the prefix, and a HEAD for each folder within it, only when a store is created. A first start of `logsB` beside `logsA` now needs the flag.

## Still open
A wrong name that resembles no store that the node may list, and the default `./stratum-data` in another working directory. There the command, the place and its surroundings are those of a first start.

Only a flag on *every* first start would end that. It was turned down, since every program that follows 0.2's manual starts a node on an empty place without it. And a unit file or a chart would keep the flag for good, and with it the typo.

//! Rollups: how many rows there are in each hour, minute and second, by service and severity, and
//! for spans by name and kind too. Errors are also counted at their exact times, so a count of
//! errors needs no data file at any bounds.
//!
//! A rollup object is for rows of one UTC day. A large one is cut into one part for each [`Grain`],
//! so that the hours of a busy day can go on merging after its seconds have filled many objects.
//!
//! Invariant: at each grain, an object counts every row that it was built from exactly once.

mod block;
mod footer;
mod grain;
mod tally;
mod totals;

pub use block::Counts;
pub use footer::{RollupBlock, RollupFooter};
pub use grain::Grain;
pub(crate) use tally::Tally;
pub use tally::merge_rollups;
pub use totals::RollupTotals;

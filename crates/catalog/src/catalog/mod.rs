//! The public handle: starting and stopping, reading, writing and claiming.

mod claiming;
mod handle;
mod holding;
mod status;
#[cfg(test)]
mod tests;
mod uncovering;
mod writing;

pub use claiming::Claim;
pub use handle::{Catalog, Clock};
pub use holding::Holder;
pub use status::Status;
pub use writing::{CommitOutcome, Committed, SwapOutcome};

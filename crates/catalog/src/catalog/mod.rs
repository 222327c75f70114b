//! The public handle: starting and stopping, reading, writing and claiming.

mod abandoning;
pub(crate) mod bucket_size;
mod claiming;
mod clock;
mod following;
mod handle;
mod health;
mod holding;
mod removing;
mod status;
mod tentative;
#[cfg(test)]
mod tests;
mod undecided;
mod upgrading;
mod write_rules;
mod writing;

pub use claiming::Claim;
pub use clock::{Clock, Now};
pub use handle::Catalog;
pub use holding::Holder;
pub use removing::ExpiredOnArrival;
pub use status::Status;
pub use tentative::Tentative;
pub use writing::{CommitOutcome, Committed, JudgedBy, SwapOutcome};

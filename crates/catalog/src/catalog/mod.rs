//! The public handle: starting and stopping, reading, writing and claiming.

mod abandoning;
mod claiming;
mod clock;
mod following;
mod handle;
mod health;
mod holding;
mod status;
mod tentative;
#[cfg(test)]
mod tests;
mod undecided;
mod upgrading;
mod writing;

pub use claiming::Claim;
pub use clock::{Clock, Now};
pub use handle::Catalog;
pub use holding::Holder;
pub use status::Status;
pub use tentative::Tentative;
pub use writing::{CommitOutcome, Committed, SwapOutcome};

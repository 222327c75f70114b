//! The public handle: starting and stopping, reading, writing and claiming.

mod abandoning;
mod claiming;
mod clock;
mod handle;
mod health;
mod holding;
mod keeping;
mod last_commit;
mod recovered_ids;
mod recovering;
mod remains;
mod retried_records;
mod status;
mod stored_before;
#[cfg(test)]
mod tests;
mod undecided;
mod vouching;
mod writing;

pub use claiming::Claim;
pub use clock::{Clock, Now};
pub use handle::Catalog;
pub use holding::Holder;
#[cfg(test)]
pub(crate) use recovering::recover_in;
pub use recovering::{DataFiles, Equality, InDoubt, Opened, Progress, Recovery, recover};
pub use status::Status;
pub use writing::{CommitOutcome, Committed, SwapOutcome};

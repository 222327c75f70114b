//! The leader. An operation passes through `service`, `intake`, `sequencer` and `transaction`, in
//! that order.

mod carried_files;
mod claims;
mod clocks;
mod collector;
mod commit_copies;
mod commit_copy;
mod commit_delay;
mod context;
mod epochs;
pub mod erasure;
mod id_log;
mod ids;
mod intake;
mod leadership;
mod load;
mod log_key;
mod membership;
mod operation_locks;
mod placement;
mod rederive;
mod removals;
pub mod rewrite;
pub mod room;
pub mod rows;
mod sequencer;
mod service;
mod term;
mod transaction;
mod undecided;
mod undeleted;
mod watermark;

pub use carried_files::LoggedFiles;
pub use clocks::SUSPENSION_IGNORED;
pub use collector::{DAMAGED_FOLDER, UNKNOWN_PATH};
pub use commit_copy::{CommitCopy, CopyName};
pub use context::Context;
pub use ids::read_id_log;
pub use leadership::{Confirmation, Leadership};
pub use load::{Inspection, Known, OnlyLogged, empty_state, inspect, load};
pub use rederive::Marks;
pub use service::Leader;
pub use term::{RECOVERY_TIMEOUT, lead};
pub use transaction::Transaction;
pub use undecided::undecided_uploads;
pub use watermark::Mark;

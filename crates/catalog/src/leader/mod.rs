//! The leader. An operation passes through `service`, `intake`, `sequencer` and `transaction`, in that order.

mod claims;
mod clocks;
mod collector;
mod intake;
mod key_locks;
mod recovery;
mod roster;
pub mod rows;
mod sequencer;
mod service;
mod tenure;
mod term;
mod transaction;

pub use service::{Leader, Surroundings};
pub use tenure::Tenure;
pub use term::lead;

//! The catalog at one version, as plain data in memory: no I/O, no clocks.

mod feed;
mod file_index;
mod history;
mod parts;
mod record;
mod replica;
mod snapshot;
#[cfg(test)]
mod tests;
mod timeline;

pub use feed::{CatchUp, Cursor, Page};
pub use file_index::{Fingerprint, Totals};
pub use history::{Head, State};
pub use record::{Position, Record};
pub use replica::Replica;
pub use snapshot::Snapshot;

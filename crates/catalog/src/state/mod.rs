//! The catalog at one version, as plain data in memory: no I/O, no clocks.

mod feed;
mod history;
mod parts;
mod record;
mod replica;
mod shelves;
mod snapshot;
#[cfg(test)]
mod tests;
mod timeline;

pub use feed::{CatchUp, Cursor, Page};
pub use history::{Head, State};
pub use record::{Position, Record};
pub use replica::Replica;
pub use shelves::{Fingerprint, Totals};
pub use snapshot::Snapshot;

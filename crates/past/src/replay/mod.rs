//! Live records at a rate that the machine could not write while it answers queries.
//!
//! `record` sends them through real ingesters and compactors beforehand, in slow motion if need be,
//! and keeps a `tape` of every object and of each change to the catalog. `play` makes the same changes
//! to another catalog, at their true pace. `lags` says what query nodes see of either, so that the
//! two can be compared with each other, and with a recording at full speed.

mod lags;
mod play;
mod record;
mod tape;

pub use lags::Lags;
pub use play::Player;
pub use record::{Recording, record, slowdown_for};
pub use tape::Tape;

//! A small typed client of Stratum's HTTP interface.

mod failure;
mod fleet;
mod health;
mod node;
mod otlp;
mod sql;

pub use failure::Failure;
pub use fleet::Fleet;
pub use node::{Client, Holdings, Status, Traced};
pub use otlp::{Ack, Export, Signal, equal_records_in};
pub use sql::{Answer, Query, Stats};

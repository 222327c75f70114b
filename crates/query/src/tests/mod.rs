//! The engine against a slow, plain one: DataFusion over the same records in memory, with nothing
//! pruned.

mod collisions;
mod costs;
mod edges;
mod failures;
mod fan_out;
mod fixture;
mod fuzz;
mod hostile;
mod large;
mod lease;
mod locate;
mod members;
mod memory;
mod peers;
mod priority;
mod progress;
mod random;
mod records;
mod requests;
mod shortcuts;
mod summaries;
mod tiny_files;
mod traces;
mod undecodable;
mod window;

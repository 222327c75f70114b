//! Keeps the rules' states in the bucket.
//!
//! A `shard` is one object's content while this node holds it. Its `writer` keeps the two in step, and moves what a
//! receiver refuses into a `spill`.

pub mod erasure;
pub mod level_1;
pub mod listing;
pub mod objects;
pub mod shard;
pub mod spill;
pub mod writer;

//! The id index: for each [`Key`](crate::Key), the services and seconds in which it occurs.
//!
//! It names no file, so it outlives their merges. An index object is for rows of one UTC day,
//! sorted by key and cut into blocks, so a look-up is one small read in each object however many
//! rows that covers. A large one is cut by key into parts, which are too many for their footers to be
//! kept, and are read without them (`layout`).
//!
//! Invariant: every key of every row that an object was built from has a posting that holds the
//! row's service and time.

mod block;
mod builder;
mod footer;
mod layout;
mod merge;
mod posting;
mod services;
mod writer;

pub use block::IndexBlock;
pub(crate) use builder::IndexBuilder;
pub use footer::IndexFooter;
pub use layout::Probed;
pub use merge::merge_indexes;
pub use services::{IndexHit, IndexServices, ServicesDigest};

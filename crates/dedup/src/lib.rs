//! Tells retries from new data, so that each record is stored once.
//!
//! OTLP gives a request no id, and a Collector may join, split and reorder what it retries. So ids
//! are derived from what was sent: for a whole request, for each *block* of records from one
//! source, and for the smallest pieces of a block that can safely be told from new data. A batch
//! then goes through these steps:
//!
//! 1. As a request is decoded, an [`IdentityBuilder`] applies the rule, and gives its [`Identity`].
//! 2. The ingester asks the catalog's leader about the batch's [`Ids`]. The leader looks them up in
//!    its [`IdIndex`], and gives the ingester [`Holds`] on those that are new.
//! 3. From what is [`Known`], a [`Selection`] leaves out the rows that are stored. A request that
//!    meets another batch's hold waits.
//! 4. The commit carries the new ids. The leader looks them up again, and refuses the commit if any
//!    is stored by now.
//!
//! Nothing here knows a wire format, a data file, or who leads.

mod file_ids;
mod holds;
mod id;
mod identity;
mod index;
mod rate;
mod selection;
mod set;

pub use file_ids::{FileIds, HeldRows};
pub use holds::{HOLD_LIFETIME_MAX, Holds};
pub use id::{Id, IdKind, Receipt};
pub use identity::{Digest, Identity, IdentityBuilder, Part};
pub use index::{
    Archiver, IdIndex, Lookup, Manifest, NextPack, Now, Pack, SegmentName, SegmentStore,
    Unavailable, Update,
};
pub use rate::RowRate;
pub use selection::{Known, Selection};
pub use set::{IdSet, Ids, Item};

//! Tells retries from new data, so that each record is stored once.
//!
//! OTLP gives a request no id, and a Collector may join, split and reorder what it retries. So ids
//! are derived from what was sent: for a whole request, for each *block* of records from one
//! resource, for each record that names itself, and for each pair of neighbouring logs. A batch
//! then goes through these steps:
//!
//! 1. As a request is decoded, an [`IdentityBuilder`] gives it its [`Identity`].
//! 2. The ingester asks about the batch's [`Ids`]. The registrar of each [`Shard`] looks them up in
//!    its [`IdIndex`], and gives the ingester [`Holds`] on those that are new.
//! 3. The ids of spans and uids last only for hours. For records that lie within the answer's [`IdHorizon`], the
//!    ingester looks for [`EqualRows`] in the data files. It also counts there the copies of a log that its
//!    block repeats, if ids leave their number in doubt. Pieces that are too small to be recognised are sought among
//!    the tombstones of purges.
//! 4. From what is [`Known`], a [`Selection`] leaves out the rows that are stored, as far as the
//!    rule in `evidence` allows and the `ledger` has a stored copy for each. A request that meets another
//!    batch's hold waits.
//! 5. The commit first claims the new ids. The registrars look them up again, and it is refused if any
//!    is stored by now.
//!
//! Nothing here knows a wire format, a data file, or who leads.

mod digest;
mod dropped_rows;
mod equal_rows;
mod evidence;
mod file_ids;
mod holds;
mod horizon;
mod id;
mod index;
mod ledger;
mod matches;
mod purged_logs;
mod receipt;
mod record_ids;
mod selection;
mod set;
mod shard;
mod stored_as;
mod stored_rows;

pub use dropped_rows::{Doubt, Suspect};
pub use equal_rows::{BlockTimes, EqualRows, Fingerprint, Fingerprinter, Gap};
pub use evidence::are_certain;
pub use file_ids::{FileIds, HeldRows, LatestStamps};
pub use holds::{HOLD_LIFETIME_MAX, Holds};
pub use horizon::{Cutoff, IdExpiry, IdHorizon};
pub use id::{Id, IdKind};
pub use index::{
    Archiver, IdExport, IdIndex, IdObject, Manifest, NextPack, Now, Pack, SegmentName,
    SegmentStore, Unavailable, Update,
};
pub use matches::Match;
pub use receipt::{Notes, Receipt};
pub use record_ids::{
    Identity, IdentityBuilder, Part, Shape, TooManyIds,
    line::{named_line, strip_line},
};
pub use selection::{Known, Selection};
pub use set::{IdSet, Ids, Item};
pub use shard::Shard;
pub use stored_as::{RowClass, StoredAs};
pub use stored_rows::StoredRowIds;

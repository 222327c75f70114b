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
//! 3. From what is [`Known`], `decide` works out which rows are stored already. Ids give it the evidence, and stored
//!    rows the count. Where it needs rows it returns a [`Search`], and the ingester adds the [`EqualRows`] that it finds in
//!    the data files to the request's [`Findings`]. That is also so within the [`IdHorizon`], where ids may be gone.
//! 4. The [`Selection`] has the rows that are left, and the new ids. A request that meets another batch's hold waits.
//! 5. The commit first claims the new ids. The registrars look them up again, and it is refused if any
//!    is stored by now.
//!
//! Nothing here knows a wire format, a data file, or who leads.

mod decide;
mod digest;
mod equal_rows;
mod evidence;
mod file_ids;
mod findings;
mod holds;
mod horizon;
mod id;
mod index;
mod known;
mod ledger;
mod matches;
mod receipt;
mod record_ids;
mod record_name;
mod seal;
mod selection;
mod set;
mod shard;
mod stored_as;
mod stored_rows;

pub use equal_rows::{BlockTimes, EqualRows, Fingerprint, Fingerprinter, FirstLine, Gap, Sought};
pub use evidence::are_certain;
pub use file_ids::{FileIds, HeldRows, LatestStamps, UploadedRow};
pub use findings::{Depth, Findings, Probe, Search};
pub use holds::{HOLD_LIFETIME_MAX, Holds};
pub use horizon::{Cutoff, IdExpiry, IdHorizon};
pub use id::{Id, IdKind};
pub use index::{
    Archiver, IdExport, IdIndex, IdObject, Manifest, NextPack, Now, Pack, SegmentName,
    SegmentStore, Unavailable, Update,
};
pub use known::Known;
pub use matches::Match;
pub use receipt::{Notes, Receipt};
pub use record_ids::{
    Identity, IdentityBuilder, Join, Part, Shape, Side, TooManyIds,
    line::{line_name, named_line, strip_line, take_text_of_line},
    sent_lines::{HashedLine, SentLine, SentLines, SentMark, SentMarks},
    tombstone_delivery,
};
pub use record_name::RecordName;
pub use seal::{Sealer, Unsealed};
pub use selection::{PartlyStoredLog, RejectedRows, Selection};
pub use set::{IdSet, Ids, Item};
pub use shard::Shard;
pub use stored_as::{RowClass, StoredAs};
pub use stored_rows::StoredRowIds;

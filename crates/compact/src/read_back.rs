//! Reads an object as queries would, to see that they can.

use bytes::Bytes;
use stratum_format::{FormatError, IndexFooter, RollupFooter, check_file};
use stratum_model::{Entry, Kind};
use stratum_summary::{SummaryFooter, timeline::TimelineFooter};

/// Verifies and decodes all that Stratum reads of a `whole` object. Parquet's own footer, which is
/// there for other readers, has no checksum, and need only lead to ours.
pub fn check_object(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
    match entry.object.kind {
        Kind::Data => check_file(entry, whole),
        Kind::Tombstones => stratum_format::TombstoneFooter::check(entry, whole),
        Kind::Index => IndexFooter::check(entry, whole),
        Kind::Rollup => RollupFooter::check(entry, whole),
        Kind::Summary => SummaryFooter::check(entry, whole),
        Kind::Timeline => TimelineFooter::check(entry, whole),
    }
}

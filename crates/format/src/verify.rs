//! Checks a whole object against its entry in the catalog.

use bytes::Bytes;
use stratum_model::{Entry, Extent, Kind};

use crate::{Footer, FormatError, IndexFooter, RollupFooter, encoded::verified};

/// Every byte that Stratum reads is under a checksum. Parquet's footer, which is there for other
/// readers, is not.
pub fn verify(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
    let footer = verified(&entry.object, whole, entry.footer)?;
    let extents: Vec<Extent> = match entry.object.kind {
        Kind::Data => Footer::decode(entry, &footer)?.all_extents().collect(),
        Kind::Index => IndexFooter::decode(entry, &footer)?.all_extents().collect(),
        Kind::Rollup => RollupFooter::decode(entry, &footer)?
            .blocks()
            .iter()
            .map(|block| block.extent)
            .collect(),
    };
    extents
        .into_iter()
        .try_for_each(|extent| verified(&entry.object, whole, extent).map(drop))
}

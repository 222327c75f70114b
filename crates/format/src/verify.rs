//! Checks a whole object against its entry in the catalog.

use bytes::Bytes;
use stratum_model::{Entry, Extent, Kind};

use crate::{Directory, FormatError, IndexDirectory, RollupDirectory, encoded::verified};

/// Every byte that Stratum reads is under a checksum. Parquet's footer, which is there for other readers, is not.
pub fn verify(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
    let directory = verified(&entry.object, whole, entry.directory)?;
    let extents: Vec<Extent> = match entry.object.kind {
        Kind::Data => Directory::decode(entry, &directory)?.all_extents().collect(),
        Kind::Index => IndexDirectory::decode(entry, &directory)?.all_extents().collect(),
        Kind::Rollup => RollupDirectory::decode(entry, &directory)?.blocks().iter().map(|block| block.extent).collect(),
    };
    extents.into_iter().try_for_each(|extent| verified(&entry.object, whole, extent).map(drop))
}

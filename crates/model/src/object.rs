//! Where stored bytes are: the names of objects, and checked ranges within them.

use std::{fmt, ops::Range};

use stratum_wire::{enumeration, message};

use crate::{Tenant, Version};

/// What an object holds. Indexes, rollups, summaries and timelines are derived from the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Data,
    Index,
    Rollup,
    Summary,
    /// Has some of the summarized rows, each once. It can be dropped at any time, and is never derived again.
    Timeline,
    /// Stand for the rows of one purge.
    Tombstones,
}
enumeration!(Kind { 0 Data, 1 Index, 2 Rollup, 3 Summary, 7 Tombstones, 8 Timeline });

impl Kind {
    /// All that queries read.
    pub const ALL: [Kind; 5] = [
        Kind::Data,
        Kind::Index,
        Kind::Rollup,
        Kind::Summary,
        Kind::Timeline,
    ];
    /// All that the catalog lists.
    pub const LISTED: [Kind; 6] = [
        Kind::Data,
        Kind::Index,
        Kind::Rollup,
        Kind::Summary,
        Kind::Timeline,
        Kind::Tombstones,
    ];

    /// The top-level folder of such objects.
    pub fn folder(self) -> &'static str {
        match self {
            Kind::Data => "data",
            Kind::Index => "index",
            Kind::Rollup => "rollup",
            Kind::Summary => "summary",
            Kind::Timeline => "timeline",
            Kind::Tombstones => "tombstones",
        }
    }

    /// Whether a large one is cut into parts by the hashes of its keys.
    pub fn is_cut_by_hash(self) -> bool {
        matches!(self, Kind::Index | Kind::Summary)
    }

    pub fn extension(self) -> &'static str {
        match self {
            Kind::Data => "parquet",
            _ => self.folder(),
        }
    }
}

/// An immutable object. Names are never reused. `Display` gives its path in the bucket.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObjectName {
    pub tenant: Tenant,
    pub kind: Kind,
    /// A version that the writer had seen before it uploaded. Once the commit floor passes it, the
    /// object can no longer be committed, which is what makes an orphan safe to delete.
    pub began: Version,
    /// Drawn at random.
    pub unique: u64,
}
message!(ObjectName { 1 tenant, 2 kind, 3 began, 4 unique });

impl ObjectName {
    /// The inverse of `Display`. `None` for a path that Stratum would not have written.
    pub fn parse(path: &str) -> Option<Self> {
        let [folder, _spread, tenant, file] =
            path.split('/').collect::<Vec<_>>().try_into().ok()?;
        let (began, unique) = file.split_once('.')?.0.split_once('-')?;
        let name = Self {
            tenant: tenant.parse().ok()?,
            kind: Kind::LISTED
                .into_iter()
                .find(|kind| kind.folder() == folder)?,
            began: Version(began.parse().ok()?),
            unique: u64::from_str_radix(unique, 16).ok()?,
        };
        (name.to_string() == path).then_some(name)
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            tenant,
            kind,
            began,
            unique,
        } = self;
        // S3 limits requests by prefix, so names are spread over 64 of them.
        let spread = unique % 64;
        write!(
            formatter,
            "{}/{spread:02x}/{tenant}/{began}-{unique:016x}.{}",
            kind.folder(),
            kind.extension()
        )
    }
}

/// A range of an object with the checksum of its bytes, so that every read can be verified by
/// itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}
message!(Extent { 1 offset, 2 length, 3 checksum });

impl Extent {
    /// Describes `bytes`, which stand at `offset` in their object.
    pub fn of(offset: u64, bytes: &[u8]) -> Self {
        let length = bytes
            .len()
            .try_into()
            .expect("no part of an object reaches 4 GiB");
        Self {
            offset,
            length,
            checksum: checksum(bytes),
        }
    }

    pub fn range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }

    pub fn matches(self, bytes: &[u8]) -> bool {
        bytes.len() == self.length as usize && checksum(bytes) == self.checksum
    }
}

pub fn checksum(bytes: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(bytes) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_parses_back_to_its_name() {
        let name = ObjectName {
            tenant: Tenant::default(),
            kind: Kind::Data,
            began: Version(12),
            unique: 0xabc,
        };
        assert_eq!(
            name.to_string(),
            "data/3c/default/12-0000000000000abc.parquet"
        );
        assert_eq!(ObjectName::parse(&name.to_string()), Some(name));
        assert_eq!(
            ObjectName::parse("data/00/default/12-0000000000000abc.parquet"),
            None
        );
        assert_eq!(ObjectName::parse("data/notes.txt"), None);
    }
}

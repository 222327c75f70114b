//! The *tombstones* of one purge: for each row, its service, its time and two hashes. Never its text.
//!
//! The `content` hash finds the row in whichever data file has it, be that one which a merge has just
//! made, or one which a recovery brings back. The `identity` tells it from an equal row of another
//! delivery, and stands in for it when a retry is compared with stored rows. A retry that states no time
//! cannot be compared so. For it the object keeps the rows' ids, which a recovery gives back.
//!
//! If a parser made the row, a *mark* of what was sent for it finds its retry however that is parsed.
//!
//! They lie in blocks of one service and day, in the order of their times. A footer lists the blocks,
//! and a trailer locates the footer, so that a recovery can read the object without its entry.

use std::{collections::BTreeMap, sync::Arc};

use bytes::{Buf, BufMut, Bytes};
use stratum_model::{
    DAY, Entry, Extent, Kind, Nanos, ObjectName, Part, PurgeMark, PurgeState, ServiceRange, Signal,
    Tenant, TimeRange, TimeRanges, Version,
};
use stratum_wire::message;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    EncodedFile, FormatError, Likeness, Row,
    encoded::{Blocks, Description, verified},
    error::Damage,
    sealed,
};

/// About 150 kB.
const BLOCK_ROWS_MAX: usize = 4096;
const STORED_BYTES: usize = 16 + Tombstone::IDENTITY_BYTES;
/// Of a row that has any: two ids with their receipts.
const ID_BYTES_PER_ROW: usize = 80;
const TRAILER_BYTES: usize = 16;

/// Stands for one purged row of a service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tombstone {
    pub time: Nanos,
    /// See [`Self::content_of`].
    pub content: u64,
    /// An encoded `stratum_dedup::Fingerprint`.
    pub identity: [u8; Self::IDENTITY_BYTES],
}

impl Tombstone {
    pub const IDENTITY_BYTES: usize = 21;
    /// Of an encoded `stratum_dedup::SentMark`. All zeros stand for none.
    pub const MARK_BYTES: usize = 16;

    /// A hash of all that the row's sender stated. It is stored, so it must never change.
    pub fn content_of(row: Row) -> u64 {
        if let Some(seal) = row.seal() {
            return seal.content;
        }
        let mut bytes = Vec::new();
        row.write(Likeness::Content, &mut bytes);
        xxh3_64(&bytes)
    }
}

/// Gives a stored row's [`Tombstone::identity`]. Only the write path knows how.
pub type Identify = fn(&Tenant, Signal, Row) -> [u8; Tombstone::IDENTITY_BYTES];

type Marked = (Tombstone, [u8; Tombstone::MARK_BYTES]);

/// Gathers the tombstones of a purge.
#[derive(Default)]
pub struct TombstoneWriter {
    by_service: BTreeMap<Arc<str>, Vec<Marked>>,
    ids: Vec<Vec<u8>>,
}

impl TombstoneWriter {
    /// At its peak: in a vector that has just doubled, and twice encoded with its ids.
    pub const MEMORY_PER_ROW: usize =
        2 * size_of::<Marked>() + 2 * (STORED_BYTES + Tombstone::MARK_BYTES + ID_BYTES_PER_ROW);

    pub fn add(
        &mut self,
        row: Row,
        identity: [u8; Tombstone::IDENTITY_BYTES],
        mark: [u8; Tombstone::MARK_BYTES],
    ) {
        let tombstone = Tombstone {
            time: row.time(),
            content: Tombstone::content_of(row),
            identity,
        };
        match self.by_service.get_mut(row.service()) {
            Some(of_service) => of_service.push((tombstone, mark)),
            None => drop(
                self.by_service
                    .insert(row.service().into(), vec![(tombstone, mark)]),
            ),
        }
    }

    /// Keeps an encoded `stratum_dedup::Ids` of some of the rows.
    pub fn add_ids(&mut self, ids: Vec<u8>) {
        self.ids.push(ids);
    }

    /// The rows were found in the snapshot `as_of`. The object's times include `now`, so that it
    /// outlives even rows that are about to expire.
    pub fn finish(self, signal: Signal, as_of: Version, now: Nanos) -> Bytes {
        let (mut object, mut blocks) = (Blocks::default(), Vec::new());
        for (service, mut tombstones) in self.by_service {
            tombstones.sort_unstable();
            let days =
                tombstones.chunk_by(|a, b| a.0.time.div_euclid(DAY) == b.0.time.div_euclid(DAY));
            for block in days.flat_map(|it| it.chunks(BLOCK_ROWS_MAX)) {
                let mut bytes = Vec::with_capacity(block.len() * STORED_BYTES);
                for (tombstone, _) in block {
                    bytes.put_i64_le(tombstone.time);
                    bytes.put_u64_le(tombstone.content);
                    bytes.put_slice(&tombstone.identity);
                }
                let marks = Vec::from_iter(block.iter().flat_map(|it| it.1));
                blocks.push(TombstoneBlock {
                    service: service.clone(),
                    times: TimeRanges::of_times(block.iter().map(|it| it.0.time)),
                    extent: object.push(&bytes),
                    marks: marks.iter().any(|it| *it != 0).then(|| object.push(&marks)),
                });
            }
        }
        let footer = TombstoneFooter {
            signal,
            as_of,
            made: now,
            blocks,
            ids: self.ids.into_iter().map(|it| object.push(&it)).collect(),
        };
        let file = object.finish(&footer, footer.description());
        let mut bytes = Vec::from(file.bytes);
        bytes.put_u64_le(file.footer.offset);
        bytes.put_u32_le(file.footer.length);
        bytes.put_u32_le(file.footer.checksum);
        bytes.into()
    }
}

/// Lists the blocks of a purge's tombstones.
pub struct TombstoneFooter {
    signal: Signal,
    /// All their rows had been committed by this version.
    pub as_of: Version,
    made: Nanos,
    /// By service, and then by time.
    pub blocks: Vec<TombstoneBlock>,
    /// See [`TombstoneWriter::add_ids`]. Release 0.2.0 kept none.
    pub ids: Vec<Extent>,
}
message!(TombstoneFooter { 1 signal, 2 as_of, 3 made, 4 blocks, 5 ids });

/// Some tombstones of one service.
pub struct TombstoneBlock {
    pub service: Arc<str>,
    pub times: TimeRanges,
    pub extent: Extent,
    /// The mark of each in turn, if any has one.
    pub marks: Option<Extent>,
}
message!(TombstoneBlock { 1 service, 2 times, 3 extent, 4 marks });

impl TombstoneFooter {
    /// `bytes` are those at the entry's `footer`.
    pub fn decode(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        sealed::open(entry, bytes)
    }

    /// Verifies all of a `whole` object, and gives the entry with which its purge began.
    pub fn describe(object: &ObjectName, whole: &Bytes) -> Result<Entry, FormatError> {
        let trailer = whole.last_chunk::<TRAILER_BYTES>();
        let mut trailer = &trailer.ok_or_else(|| Damage::new("it is cut short").of(object))?[..];
        let extent = Extent {
            offset: trailer.get_u64_le(),
            length: trailer.get_u32_le(),
            checksum: trailer.get_u32_le(),
        };
        let sealed = verified(object, whole, extent)?;
        let footer: Self = sealed::open_unlisted(object, whole.len() as u64, &sealed)?;
        let blocks = footer.blocks.iter().flat_map(TombstoneBlock::extents);
        for extent in blocks.chain(footer.ids.iter().copied()) {
            verified(object, whole, extent)?;
        }
        let file = EncodedFile {
            bytes: whole.clone(),
            footer: extent,
            services: footer.services(),
            ..Blocks::default().finish(&footer, footer.description())
        };
        Ok(Entry {
            purge: Some(PurgeMark::State(PurgeState::Running, footer.made).into()),
            ..file.entry(object.clone())
        })
    }

    pub fn check(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
        Self::describe(&entry.object, whole).map(drop)
    }

    /// The blocks that may stand for rows of a data `file`.
    pub fn blocks_of<'a>(&'a self, file: &'a Entry) -> impl Iterator<Item = &'a TombstoneBlock> {
        let [first, _] = file.services.bounds();
        let blocks = &self.blocks[self.blocks.partition_point(|it| *it.service < *first)..];
        let blocks = blocks
            .iter()
            .take_while(|it| file.services.may_reach(&it.service));
        blocks.filter(|it| it.times.ranges().iter().any(|&it| file.times.overlaps(it)))
    }

    fn services(&self) -> ServiceRange {
        let ends = self.blocks.first().zip(self.blocks.last());
        ends.map_or_else(ServiceRange::default, |it| {
            ServiceRange::new(&it.0.service, &it.1.service)
        })
    }

    fn description(&self) -> Description {
        let times = self.blocks.iter().flat_map(|it| it.times.ranges()).copied();
        let bytes = self.blocks.iter().map(|it| u64::from(it.extent.length));
        Description {
            kind: Kind::Tombstones,
            signal: self.signal,
            rows: bytes.sum::<u64>() / STORED_BYTES as u64,
            times: TimeRanges::covering(times.chain([TimeRange::at(self.made)])),
            part: Part::WHOLE,
        }
    }
}

impl TombstoneBlock {
    /// That of its tombstones, and that of any marks.
    pub fn extents(&self) -> impl Iterator<Item = Extent> + use<> {
        std::iter::once(self.extent).chain(self.marks)
    }

    /// `bytes` are those of a block's extent, and have been verified.
    pub fn decode(bytes: &[u8]) -> impl Iterator<Item = Tombstone> {
        bytes.as_chunks::<STORED_BYTES>().0.iter().map(|stored| {
            let mut rest = &stored[..];
            Tombstone {
                time: rest.get_i64_le(),
                content: rest.get_u64_le(),
                identity: rest.try_into().expect("the identity is all that is left"),
            }
        })
    }
}

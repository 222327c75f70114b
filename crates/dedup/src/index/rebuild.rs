//! Lists the segments again, when the manifest has been lost with the ledger.
//!
//! Only durable ids are ever written to a segment, so every object under `ids/` tells the truth,
//! even one that no manifest listed. And a segment is deleted only once its ids have expired or are
//! in others. So the new manifest simply lists them all. It takes none of the old lists, and is
//! folded into new ones.

use std::{collections::BTreeMap, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use stratum_model::{Extent, Version};
use stratum_wire::Error;

use super::{
    LIST_ENTRIES, Manifest,
    listing::Slice,
    lists::Edit,
    manifest::level_for,
    objects::{Result, SegmentName, SegmentStore, Unavailable, with_copies},
    reader::Reader,
    segment::{Footer, Section, Segment, TRAILER_BYTES},
};
use crate::{Id, IdKind};

pub(super) const SEGMENTS_AT_ONCE_MAX: usize = 64;

impl Manifest {
    /// Also returns the segments that are damaged, which it leaves out. Nothing else may be writing to
    /// `store`.
    pub async fn rebuild(
        store: &dyn SegmentStore,
        archived_through: Version,
    ) -> Result<(Self, Vec<SegmentName>)> {
        let (stores, mut listings) = (with_copies(store), Vec::new());
        for store in &stores {
            listings.push(store.list().await?);
        }
        let objects = copies_by_name(stores, listings);
        let described: Vec<_> = (objects.iter())
            .map(|(name, copies)| describe(*name, copies).boxed())
            .collect();
        let described = stream::iter(described).buffered(SEGMENTS_AT_ONCE_MAX);
        let described: Vec<_> = described.try_collect().await?;
        let damaged = objects.iter().zip(&described).filter(|it| it.1.is_none());
        let damaged = damaged.map(|((name, _), _)| *name).collect();
        let mut segments: Vec<_> = described.into_iter().flatten().collect();
        segments.retain(|it| it.list.is_none());
        for kind in IdKind::ALL {
            assign_levels(&mut segments, kind);
        }
        let manifest = Self {
            archived_through,
            segments,
            swept_through: None,
        };
        Ok((manifest, damaged))
    }

    /// Of one that was rebuilt: only the segments whose ids were all stored by `version`.
    #[must_use]
    pub fn written_by(&self, version: Version) -> Self {
        let mut older = self.clone();
        older.segments.retain(|it| it.name.began <= version);
        older
    }

    /// Writes lists to `store`, so that a leader need not load the entries of all the segments.
    /// `version` is the first of the new ledger, and `random` keeps the lists' names apart.
    pub async fn fold(
        &mut self,
        store: Arc<dyn SegmentStore>,
        version: Version,
        random: u64,
    ) -> Result<()> {
        let (mut edit, mut unique) = (Edit::of(self), random);
        let mut new_name = || {
            unique = unique.wrapping_add(1);
            let began = version;
            SegmentName { began, unique }
        };
        (edit.fold(&Reader::new(store, 0), *LIST_ENTRIES.end(), &mut new_name)).await?;
        *self = edit.manifest;
        Ok(())
    }
}

/// Where each object is, and its length there.
pub(super) type Copies<'a> = BTreeMap<SegmentName, Vec<(&'a dyn SegmentStore, u64)>>;

pub(super) fn copies_by_name(stores: Vec<&dyn SegmentStore>, listings: Slice) -> Copies<'_> {
    let mut objects = Copies::new();
    for (store, listing) in stores.into_iter().zip(listings) {
        for (name, bytes) in listing {
            objects.entry(name).or_default().push((store, bytes));
        }
    }
    objects
}

/// From any of its `copies`, each with its length. `None` if they are all damaged.
pub(super) async fn describe(
    name: SegmentName,
    copies: &[(&dyn SegmentStore, u64)],
) -> Result<Option<Segment>> {
    let mut outcome = Ok(None);
    // Twice, since bytes can be damaged on their way too.
    for (store, bytes) in [copies, copies].concat() {
        match try_to_describe(store, name, bytes).await {
            Ok(Some(segment)) => return Ok(Some(segment)),
            Ok(None) => {}
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

async fn try_to_describe(
    store: &dyn SegmentStore,
    name: SegmentName,
    bytes: u64,
) -> Result<Option<Segment>> {
    let Some(end) = bytes.checked_sub(TRAILER_BYTES) else {
        return Ok(None);
    };
    let trailer = store.get(name, end..bytes).await?.unwrap_or_default();
    let Some(extent) = footer_extent(&trailer, end) else {
        return Ok(None);
    };
    let footer = store.get(name, extent.range()).await?;
    let footer = footer.filter(|footer| extent.matches(footer));
    match footer.map(|footer| Footer::decode(&footer)) {
        Some(Ok(footer)) => Ok(footer.describe(name, extent)),
        Some(Err(error @ Error::TooNew(_))) => Err(Unavailable(format!("{name}: {error}"))),
        Some(Err(Error::Malformed(_))) | None => Ok(None),
    }
}

/// The footer ends at `end`, where the `trailer` begins.
fn footer_extent(trailer: &[u8], end: u64) -> Option<Extent> {
    let (&[length, checksum], []) = trailer.as_chunks() else {
        return None;
    };
    let [length, checksum] = [length, checksum].map(u32::from_le_bytes);
    Some(Extent {
        offset: end.checked_sub(length.into()).filter(|_| length > 0)?,
        length,
        checksum,
    })
}

/// Puts each segment of `kind`, oldest first, into the last level in which it overlaps no other.
/// Any order of levels gives the same answers; this one leaves little to merge.
fn assign_levels(segments: &mut [Segment], kind: IdKind) {
    let is_of_kind = |segment: &Segment| segment.kind == kind && !segment.is_legacy();
    let last_level = level_for(segments.iter().filter(|it| is_of_kind(it)).count());
    // The first and the last id of each segment, by level.
    let mut levels = vec![BTreeMap::<Id, Id>::new(); usize::from(last_level) + 1];
    for segment in segments.iter_mut().filter(|it| is_of_kind(it)) {
        let has_room = |&level: &u8| {
            let before = levels[usize::from(level)]
                .range(..=segment.last)
                .next_back();
            before.is_none_or(|(_, last)| *last < segment.first)
        };
        segment.level = (1..=last_level).rfind(has_room).unwrap_or(0);
        levels[usize::from(segment.level)].insert(segment.first, segment.last);
    }
}

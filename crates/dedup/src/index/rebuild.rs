//! Lists the segments again, when the manifest has been lost with the metadata DB.
//!
//! Only durable ids are ever written to a segment, so every object under `ids/` tells the truth,
//! even one that no manifest listed. And a segment is deleted only once its ids have expired or are
//! in others. So the new manifest begins by listing them all. But a segment tells of the history that
//! wrote it, whose rows may be lost, so the caller takes out those that it cannot vouch for. The
//! manifest takes none of the old lists, and is folded into new ones.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_model::{Extent, Nanos, TimeRange, Version};
use stratum_wire::Error;

use super::{
    LIST_ENTRIES, Manifest,
    lanes::{BULK_IDS_MIN, LANES},
    listing::Slice,
    lists::Edit,
    manifest::level_for,
    objects::{Result, SegmentName, SegmentStore, Unavailable, with_copies},
    reader::Reader,
    section::Section,
    segment::{Footer, Segment, TRAILER_BYTES, Tree},
};
use crate::{
    Cutoff, Id, IdKind, IdSet, Ids, Item,
    set::{is_legacy_part, newest_row},
};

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
        let manifest = Self {
            archived_through,
            segments,
            ..Self::default()
        };
        Ok((manifest.with_new_levels(), damaged))
    }

    /// Of one that was rebuilt, or a shard of that.
    #[must_use]
    pub fn with_new_levels(mut self) -> Self {
        for tree in BTreeSet::from_iter(self.segments.iter().map(Segment::tree)) {
            assign_levels(&mut self.segments, tree);
        }
        self
    }

    /// Of one that was rebuilt: only the segments whose ids were all stored by `version`.
    #[must_use]
    pub fn written_by(&self, version: Version) -> Self {
        let mut older = self.clone();
        older.segments.retain(|it| it.name.began <= version);
        older
    }

    /// Of one that was rebuilt: takes out the segments for which `is_taken` holds. It is given each
    /// one's name, and the time of the newest row under its ids.
    pub fn take_out(&mut self, is_taken: impl Fn(SegmentName, Nanos) -> bool) -> Self {
        let is_taken = |it: &mut Segment| is_taken(it.name, it.newest_row.unwrap_or(Nanos::MAX));
        Self {
            segments: self.segments.extract_if(.., is_taken).collect(),
            ..Self::default()
        }
    }

    /// Of one that was rebuilt: whether an entry of an `older` one is gone, though it has not expired,
    /// and no segment can have come of merging it. Or that one's leader had found ids gone.
    pub fn lacks_any_of(&self, older: &Self, dropped_before: Nanos, cutoff: Cutoff) -> bool {
        let unexpired =
            |it: &&Segment| it.newest_row >= Some(dropped_before) && !it.is_past(cutoff);
        let named: HashSet<_> = older.names().collect();
        older.lost_through >= Some(dropped_before)
            || older.segments.iter().filter(unexpired).any(|old| {
                let began = old.list.map_or(old.name.began, |it| it.began.0);
                let may_hold = |it: &Segment| {
                    (it.name == old.name || !named.contains(&it.name))
                        && it.tree() == old.tree()
                        && it.name.began >= began
                        && it.overlaps(&old.range())
                };
                !self.segments.iter().any(may_hold)
            })
    }

    /// The time of the newest row under the id for which that is the earliest. `None` if it has no ids.
    pub fn oldest_id(&self) -> Option<Nanos> {
        let oldest = |it: &Segment| match it.kind {
            _ if it.first.is_timeless() || it.is_legacy() => Nanos::MIN,
            IdKind::Request => it.first.time,
            IdKind::Block | IdKind::Record => it.first.coarse_times().min,
        };
        self.segments.iter().map(oldest).min()
    }

    /// The ids of each segment, but for those that may stand for a row of the `lost` times. An id
    /// without a receipt tells only when its newest row is.
    pub fn ids_outside(
        &self,
        store: Arc<dyn SegmentStore>,
        lost: TimeRange,
    ) -> BoxStream<'_, Result<Ids>> {
        let reader = Arc::new(Reader::new(store, 0));
        let read = move |at: usize| {
            let (reader, segment) = (reader.clone(), &self.segments[at]);
            async move {
                let (pages, mut ids) = (reader.all_pages(segment).await?, Ids::default());
                let items = pages.iter().flat_map(IdSet::iter);
                ids[segment.kind] = items.filter(|it| is_outside(it, lost)).collect();
                Ok(ids)
            }
        };
        stream::iter(0..self.segments.len()).then(read).boxed()
    }

    /// Of one that was rebuilt: as [`Ids::oldest_row_beside`]. A segment that cannot be read may have any.
    pub async fn oldest_row_beside(
        &self,
        store: Arc<dyn SegmentStore>,
        lost: TimeRange,
    ) -> Option<Nanos> {
        let (reader, mut oldest) = (Reader::new(store, 0), Vec::new());
        for segment in self.segments.iter().filter(|it| it.kind == IdKind::Request) {
            let Ok(pages) = reader.all_pages(segment).await else {
                return Some(Nanos::MIN);
            };
            oldest.extend(
                pages
                    .iter()
                    .filter_map(|it| oldest_row_beside(it, lost))
                    .min(),
            );
        }
        oldest.into_iter().min()
    }

    /// Of one that was rebuilt: as [`Ids::has_timeless_record`]. A segment that cannot be read may have one.
    pub async fn has_timeless_record(&self, store: Arc<dyn SegmentStore>, lost: TimeRange) -> bool {
        let reader = Reader::new(store, 0);
        for segment in &self.segments {
            let may_have = segment.kind == IdKind::Block
                && segment.first.is_timeless()
                && segment.newest_row.is_none_or(|it| it >= lost.min);
            if may_have {
                match reader.all_pages(segment).await {
                    Ok(pages) if !pages.iter().any(|it| has_timeless(it, lost)) => {}
                    _ => return true,
                }
            }
        }
        false
    }

    /// Deletes its segments, in both copies.
    pub async fn delete(&self, store: &dyn SegmentStore) -> Result<()> {
        let names = Vec::from_iter(self.names());
        for store in with_copies(store).into_iter().filter(|_| !names.is_empty()) {
            store.delete(&names).await?;
        }
        Ok(())
    }

    /// Writes lists to `store`, so that a leader need not load the entries of all the segments.
    /// `version` is the first of the new metadata DB, and `random` keeps the lists' names apart.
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

impl Ids {
    /// Whether a row of the `lost` times may have an id that leaves out its time. Such a record may have
    /// come again with any other time, and the ids of that try then stand for this row too.
    pub fn has_timeless_record(&self, lost: TimeRange) -> bool {
        has_timeless(&self[IdKind::Block], lost)
    }

    /// The time of the oldest row of any request that may have one of the `lost` times. Once its id is
    /// forgotten, such a row may have no other.
    pub fn oldest_row_beside(&self, lost: TimeRange) -> Option<Nanos> {
        oldest_row_beside(&self[IdKind::Request], lost)
    }

    /// Those that cannot stand for a row of the `lost` times.
    #[must_use]
    pub fn outside(&self, lost: TimeRange) -> Self {
        Self::from_fn(|kind| {
            self[kind]
                .iter()
                .filter(|it| is_outside(it, lost))
                .collect()
        })
    }
}

fn oldest_row_beside(requests: &IdSet, lost: TimeRange) -> Option<Nanos> {
    let forgotten = requests.iter().filter(|it| !is_outside(it, lost));
    forgotten.filter_map(|it| Some(it.1?.times().min)).min()
}

fn has_timeless(blocks: &IdSet, lost: TimeRange) -> bool {
    (blocks.iter()).any(|it| it.0.is_timeless() && !is_outside(&it, lost))
}

fn is_outside(item: &Item, lost: TimeRange) -> bool {
    let is_later = item.1.is_some_and(|receipt| receipt.times().min > lost.max);
    is_later || newest_row(item) < lost.min && !is_legacy_part(item)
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
            Ok(None) => outcome = outcome.and(store.check_no_stand_in().await.map(|()| None)),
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

/// Puts each segment of a `tree`, oldest first, into the last level in which it overlaps no other.
/// Any order of levels gives the same answers; this one leaves little to merge. Only the last level has room
/// for all, so large segments go to lanes next. Twice the usual number of those holds the former levels too.
pub(super) fn assign_levels(segments: &mut [Segment], tree: Tree) {
    let is_of_tree = |segment: &Segment| segment.tree() == tree && !segment.is_legacy();
    let last_level = level_for(segments.iter().filter(|it| is_of_tree(it)).count());
    // The first and the last id of each segment, by level.
    let lanes = LANES.start..LANES.end + LANES.len() as u8;
    let mut levels = vec![BTreeMap::<Id, Id>::new(); usize::from(lanes.end)];
    for segment in segments.iter_mut().filter(|it| is_of_tree(it)) {
        let has_room = |&level: &u8| {
            let before = levels[usize::from(level)]
                .range(..=segment.last)
                .next_back();
            before.is_none_or(|(_, last)| *last < segment.first)
        };
        let lanes = lanes
            .clone()
            .filter(|_| segment.ids >= BULK_IDS_MIN.get() as u64 / 2);
        let mut choices = [last_level]
            .into_iter()
            .chain(lanes)
            .chain((1..last_level).rev());
        segment.level = choices.find(has_room).unwrap_or(0);
        levels[usize::from(segment.level)].insert(segment.first, segment.last);
    }
}

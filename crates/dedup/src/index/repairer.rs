//! Keeps two sound copies of every segment and list: one under `ids/`, and one under `id-copies/`.
//!
//! A segment is in trouble if a read of it failed, or if a listing shows one copy missing or of
//! another length. The repairer reads both copies of such a segment whole, and writes the sound one over
//! the other. Segments never change, so that is safe whoever else does it. A list with no sound copy
//! is made again (`relisting`).

use std::{cmp::Reverse, collections::HashMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;

use super::{
    IdIndex, Manifest, Now, SegmentName,
    listing::Listing,
    lists::locate,
    objects::{Result, SegmentStore, within},
    reader::{Reader, lost, timeout_for},
    rebuild::copies_by_name,
    relisting::Relisting,
    segment::Segment,
    troubles::LIST_TIMEOUT,
};

/// Before a segment that could not be repaired is tried again.
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// By a recovery. Each is read whole.
const MENDED_AT_ONCE_MAX: usize = 8;

pub(super) struct Repairer {
    listing: Listing,
    /// When each segment that could not be repaired was last tried.
    tried_at: HashMap<SegmentName, Duration>,
    relisting: Option<Relisting>,
}

impl Repairer {
    pub fn new(index: &IdIndex) -> Self {
        Self {
            listing: Listing::resume(index),
            tried_at: HashMap::new(),
            relisting: None,
        }
    }

    /// Tries at most one segment, since archiving waits for it. Returns a lost list once all its
    /// segments have been found.
    pub async fn step(&mut self, index: &IdIndex, now: Now) -> Option<Relisting> {
        if self.relisting.is_none() {
            self.note_missing_copies(index, now).await;
            self.relisting = self.repair_next(index, now).await.map(Relisting::of);
        }
        let relisting = self.relisting.as_mut()?;
        match relisting.advance(index).await {
            Ok(is_done) => self.relisting.take_if(|_| is_done),
            Err(error) => {
                tracing::warn!(object = %relisting.list.name, %error, "could not look for the segments of a lost list of ids");
                None
            }
        }
    }

    async fn note_missing_copies(&mut self, index: &IdIndex, now: Now) {
        let (reader, manifest) = (&index.reader, index.manifest());
        if manifest.segments.is_empty() || reader.store.copies().is_none() {
            self.listing.skip(now);
        }
        // All of one folder may be gone, and is then noted no faster than it is repaired.
        if reader.troubles.names().len() < Listing::slice_names(index)
            && let Some(slices) = self.listing.next(index, now).await
        {
            let copies = slices.into_iter().flatten().counts();
            let unmatched = copies.into_iter().filter(|(_, copies)| *copies == 1);
            let listed = locate(reader, &manifest, unmatched.map(|it| it.0.0).collect()).await;
            for segment in listed.unwrap_or_default().found {
                reader.troubles.add(segment.name);
            }
        }
    }

    /// Returns its entry if it is a list of which no copy is left.
    async fn repair_next(&mut self, index: &IdIndex, now: Now) -> Option<Segment> {
        let troubles = &index.reader.troubles;
        let troubled = troubles.names();
        self.tried_at.retain(|name, _| troubled.contains(name));
        // The one that has waited longest, so that those which cannot be repaired starve no other.
        // Among new ones, those that hold up writes go first.
        let tried_at = |name: &SegmentName| self.tried_at.get(name).copied();
        let can_wait = |name| !troubles.has_failed_for(name, Duration::ZERO);
        // But a list that is to be made again goes before all, and without a pause.
        let is_urgent =
            |name: SegmentName| name.is_for_list() && troubles.has_failed_for(name, LIST_TIMEOUT);
        let order = |&name: &_| {
            (
                !is_urgent(name),
                tried_at(&name),
                can_wait(name),
                Reverse(name),
            )
        };
        let has_rested = |name| tried_at(&name).is_none_or(|at| now.uptime >= at + RETRY_PAUSE);
        let next = troubled.into_iter().min_by_key(order);
        let name = next.filter(|&name| is_urgent(name) || has_rested(name))?;
        let repaired = repair(&index.reader, &index.manifest(), name).await;
        repaired.unwrap_or_else(|error| {
            tracing::warn!(object = %name, %error, "could not mend stored ids");
            self.tried_at.insert(name, now.uptime);
            None
        })
    }
}

impl Manifest {
    /// Of one that was rebuilt: repairs each segment of which a listing shows one copy missing or of
    /// another length. `announce` is first told how many there are, if any. One that fails does not
    /// stop the others.
    pub async fn restore_copies(
        &self,
        store: Arc<dyn SegmentStore>,
        announce: impl FnOnce(usize),
    ) -> Result<()> {
        if self.segments.is_empty() || store.copies().is_none() {
            return Ok(());
        }
        let (reader, mut listings) = (Reader::new(store, 0), Vec::new());
        for store in reader.stores() {
            listings.push(store.list().await?);
        }
        let objects = copies_by_name(reader.stores(), listings);
        let lacks_a_copy = |segment: &&Segment| {
            let copies = objects.get(&segment.name);
            copies.is_some_and(|it| !matches!(it[..], [(_, one), (_, other)] if one == other))
        };
        let mends = (self.segments.iter().filter(lacks_a_copy))
            .map(|segment| repair_copies(&reader, segment).boxed())
            .collect_vec();
        if !mends.is_empty() {
            announce(mends.len());
        }
        let mends = stream::iter(mends).buffer_unordered(MENDED_AT_ONCE_MAX);
        let outcomes: Vec<_> = mends.collect().await;
        outcomes.into_iter().try_for_each(|it| it.map(drop))
    }
}

async fn repair(
    reader: &Reader,
    manifest: &Manifest,
    name: SegmentName,
) -> Result<Option<Segment>> {
    let mut located = locate(reader, manifest, [name].into()).await?;
    let Some(segment) = &located.found.pop() else {
        located.lost.map_or(Ok(()), |list| Err(lost(list)))?;
        reader.troubles.remove(name);
        return Ok(None);
    };
    repair_copies(reader, segment).await
}

/// Returns `segment` if it is a list of which no copy is left.
async fn repair_copies(reader: &Reader, segment: &Segment) -> Result<Option<Segment>> {
    let name = segment.name;
    let (mut sound, mut unsound, mut failure) = (None, Vec::new(), None);
    for store in reader.stores() {
        match reader.sound_copy(store, segment).await {
            Ok(Some(bytes)) => sound = Some(bytes),
            Ok(None) => unsound.push(store),
            Err(error) => {
                unsound.push(store);
                failure = Some(error);
            }
        }
    }
    let is_beyond_hope = failure.is_none() || reader.troubles.has_failed_for(name, LIST_TIMEOUT);
    if sound.is_none() && segment.list.is_some() && is_beyond_hope {
        return Ok(Some(segment.clone()));
    }
    if let (None, Some(error)) = (&sound, failure) {
        return Err(error);
    }
    // Look-ups can read it again. If both copies are damaged, they will say so.
    reader.troubles.remove(segment.name);
    let Some(bytes) = sound else { return Ok(None) };
    for store in unsound {
        let put = store.put(segment.name, bytes.clone());
        let written = within(4 * timeout_for(segment.bytes()), put).await;
        written.inspect_err(|_| reader.troubles.add(segment.name))?;
        tracing::warn!(object = %segment.name, "a copy of stored ids was lost or damaged, and has been written again from the other");
        metrics::counter!("stratum_catalog_mended_id_segments_total").increment(1);
    }
    Ok(None)
}

//! Keeps two sound copies of every segment: one under `ids/`, and one under `id-copies/`.
//!
//! A segment is in trouble if a read of it failed, or if a listing shows a copy missing or of the
//! wrong length. The mender reads both copies of such a segment whole, and writes the sound one over
//! the other. Segments never change, so that is safe whoever else does it.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use super::{
    IdIndex, Now, SegmentName,
    objects::{LIST_OR_DELETE_TIMEOUT, Result, SWEEP_PERIOD, within},
    reader::{Reader, timeout_for},
    segment::Segment,
};

/// Before a segment that could not be mended is tried again.
const RETRY_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Mender {
    listed_at: Option<Duration>,
    /// When each segment that could not be mended was last tried.
    tried_at: HashMap<SegmentName, Duration>,
}

impl Mender {
    /// Tries at most one segment, since archiving waits for it.
    pub async fn step(&mut self, index: &IdIndex, now: Now) {
        let (reader, manifest) = (&index.reader, index.manifest());
        if self
            .listed_at
            .is_none_or(|at| now.uptime >= at + SWEEP_PERIOD)
        {
            self.listed_at = Some(now.uptime);
            note_missing_copies(reader, &manifest.segments).await;
        }
        let troubled = reader.troubles.names();
        if troubled.is_empty() {
            return self.tried_at.clear();
        }
        // The one that has waited longest, so that those which cannot be mended starve no other.
        let tried_at = |segment: &&Segment| self.tried_at.get(&segment.name).copied();
        let segments = manifest.segments.iter().rev();
        let next = segments
            .filter(|it| troubled.contains(&it.name))
            .min_by_key(tried_at);
        let next = next.filter(|it| tried_at(it).is_none_or(|at| now.uptime >= at + RETRY_PAUSE));
        if let Some(segment) = next
            && let Err(error) = mend(reader, segment).await
        {
            tracing::warn!(object = %segment.name, %error, "could not mend stored ids");
            self.tried_at.insert(segment.name, now.uptime);
        }
    }
}

async fn note_missing_copies(reader: &Reader, segments: &[Segment]) {
    if segments.is_empty() || reader.store.copies().is_none() {
        return;
    }
    for store in reader.stores() {
        let Ok(found) = within(LIST_OR_DELETE_TIMEOUT, store.list()).await else {
            continue;
        };
        let found = HashSet::<_>::from_iter(found);
        let missing = segments
            .iter()
            .filter(|it| !found.contains(&(it.name, it.bytes())));
        missing.for_each(|segment| reader.troubles.add(segment.name));
    }
}

async fn mend(reader: &Reader, segment: &Segment) -> Result<()> {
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
    if let (None, Some(error)) = (&sound, failure) {
        return Err(error);
    }
    // Look-ups can read it again. If both copies are damaged, they will say so.
    reader.troubles.remove(segment.name);
    let Some(bytes) = sound else { return Ok(()) };
    for store in unsound {
        let put = store.put(segment.name, bytes.clone());
        let written = within(4 * timeout_for(segment.bytes()), put).await;
        written.inspect_err(|_| reader.troubles.add(segment.name))?;
        tracing::warn!(object = %segment.name, "a copy of stored ids was lost or damaged, and has been written again from the other");
        metrics::counter!("stratum_catalog_mended_id_segments_total").increment(1);
    }
    Ok(())
}

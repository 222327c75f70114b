//! Lists the segments again, when the manifest has been lost with the ledger.
//!
//! Only durable ids are ever written to a segment, so every object under `ids/` tells the truth,
//! even one that no manifest listed. And a segment is deleted only once its ids have expired or are
//! in others. So the new manifest simply lists them all.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use stratum_model::{Extent, Version};
use stratum_wire::Error;

use super::{
    Manifest,
    manifest::level_for,
    objects::{Result, SegmentName, SegmentStore, Unavailable},
    segment::{Footer, Section, Segment, TRAILER_BYTES},
};
use crate::{Id, IdKind};

const SEGMENTS_AT_ONCE_MAX: usize = 64;

impl Manifest {
    /// For a ledger whose uptime is zero, so every id has its whole lifetime before it. Also returns
    /// the segments that are damaged, which it leaves out. Nothing else may be writing to `store`.
    pub async fn rebuild(
        store: &dyn SegmentStore,
        archived_through: Version,
    ) -> Result<(Self, Vec<SegmentName>)> {
        let mut objects = store.list().await?;
        objects.sort();
        let described = stream::iter(objects.clone())
            .map(|(name, bytes)| describe(store, name, bytes))
            .buffered(SEGMENTS_AT_ONCE_MAX);
        let described: Vec<_> = described.try_collect().await?;
        let damaged = objects.iter().zip(&described).filter(|it| it.1.is_none());
        let damaged = damaged.map(|((name, _), _)| *name).collect();
        let mut segments: Vec<_> = described.into_iter().flatten().collect();
        assign_levels(&mut segments);
        let manifest = Self {
            archived_through,
            segments,
        };
        Ok((manifest, damaged))
    }
}

/// `None` if it is damaged.
async fn describe(
    store: &dyn SegmentStore,
    name: SegmentName,
    bytes: u64,
) -> Result<Option<Segment>> {
    match try_to_describe(store, name, bytes).await? {
        // Bytes can be damaged on their way, too.
        None => try_to_describe(store, name, bytes).await,
        segment => Ok(segment),
    }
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
        Some(Ok(footer)) => Ok(footer.describe(name, extent, Duration::ZERO)),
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

/// Puts each segment of requests, oldest first, into the last level in which it overlaps no other.
/// Any order of levels gives the same answers; this one leaves little to merge.
fn assign_levels(segments: &mut [Segment]) {
    let is_merged = |segment: &Segment| segment.kind == IdKind::Request;
    let last_level = level_for(segments.iter().filter(|it| is_merged(it)).count());
    // The first and the last id of each segment, by level.
    let mut levels = vec![BTreeMap::<Id, Id>::new(); usize::from(last_level) + 1];
    for segment in segments.iter_mut().filter(|it| is_merged(it)) {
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

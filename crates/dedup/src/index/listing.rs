//! Lists the objects under `ids/` and their copies a slice at a time, since there may be millions.

use std::time::Duration;

use futures::future::try_join_all;

use super::{
    IdIndex, Now, SegmentName,
    objects::{LIST_OR_DELETE_TIMEOUT, Result, within},
};

/// From the last slice of one listing to the first of the next.
const PERIOD: Duration = Duration::from_hours(1);
/// Five million objects then take twenty hours.
const SLICE_PAUSE: Duration = Duration::from_mins(1);
/// A slice has 4,096 names at most, which are five requests.
const SLICE_NAMES_PER_LIST_ENTRY: usize = 32;

/// For each copy, the objects in one range of paths, with their lengths.
pub(super) type Slice = Vec<Vec<(SegmentName, u64)>>;

pub(super) struct Listing {
    /// The last name of the slice before.
    pub after: Option<SegmentName>,
    due_at: Duration,
}

impl Listing {
    /// Begins where the last leader's sweep stopped.
    pub fn resume(index: &IdIndex) -> Self {
        Self {
            after: index.manifest().swept_through,
            due_at: Duration::ZERO,
        }
    }

    pub fn slice_names(index: &IdIndex) -> usize {
        index.list_entries() * SLICE_NAMES_PER_LIST_ENTRY
    }

    /// Puts off a slice that is due.
    pub fn skip(&mut self, now: Now) {
        if now.uptime >= self.due_at {
            self.due_at = now.uptime + PERIOD;
        }
    }

    /// `None` if no slice is due, or the bucket fails.
    pub async fn next(&mut self, index: &IdIndex, now: Now) -> Option<Slice> {
        if now.uptime < self.due_at {
            return None;
        }
        self.skip(now);
        let (slices, end) = slice_after(index, self.after).await.ok()?;
        self.after = end;
        if end.is_some() {
            self.due_at = now.uptime + SLICE_PAUSE;
        }
        Some(slices)
    }
}

/// The slice that follows the name `after`, and its own last name unless nothing follows that.
pub(super) async fn slice_after(
    index: &IdIndex,
    after: Option<SegmentName>,
) -> Result<(Slice, Option<SegmentName>)> {
    let limit = Listing::slice_names(index);
    let stores = index.reader.stores().into_iter();
    let listings = Vec::from_iter(stores.map(|store| store.list_after(after, limit)));
    let mut slices = within(LIST_OR_DELETE_TIMEOUT, try_join_all(listings)).await?;
    let ends = slices.iter().filter_map(|slice| slice.get(limit - 1));
    let end = ends.map(|it| it.0).min_by_key(ToString::to_string);
    if let Some(end) = end.map(|name| name.to_string()) {
        for slice in &mut slices {
            slice.truncate(slice.partition_point(|it| it.0.to_string() <= end));
        }
    }
    Ok((slices, end))
}

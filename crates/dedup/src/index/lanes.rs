//! Keeps the ids of a busy store from being merged, so that most are written once.
//!
//! Nearly all the ids of a memtable are of the same few seconds. But a few are an hour late, and a merge
//! rewrites all that lies between the first and the last id of its inputs. So a large memtable is written in two
//! parts:
//!
//! - Its *bulk* is the ids whose times lie close together. It goes to the first *lane* in which it overlaps
//!   nothing, and stays there until it expires. Those of successive memtables overlap a little, so a few lanes
//!   take turns.
//! - The others go to level 0, as do all if no lane is free. So timeless ids and backlogs are merged in levels.
//!
//! A lane is a level so deep that it is never full, and that nothing is merged into. So look-ups, lists, expiry
//! and release 0.3 need not know of lanes. A look-up meets at most one segment in each.
//! journal/ids-written-once.md has the numbers.

use std::ops::{Range, RangeInclusive};

use stratum_model::Threshold;

use super::{Manifest, segment::Tree};
use crate::{Id, IdSet};

/// Enough for senders whose delays differ by several memtables.
pub(super) const LANES: Range<u8> = 32..40;
/// Smaller segments are worth merging, for there to be fewer.
pub(super) const BULK_IDS_MIN: Threshold = Threshold::new(32 << 10);

/// The range of the middle half of the ids that have a time, and as far again on either side. `None` if
/// those are fewer than `ids_min`, or show no order.
pub(super) fn bulk_of<'a>(
    sets: impl IntoIterator<Item = &'a IdSet>,
    ids_min: usize,
) -> Option<RangeInclusive<Id>> {
    let runs = sets.into_iter().flat_map(IdSet::runs);
    let runs = runs.filter(|&(time, _)| !Id { time, hash: 0 }.is_timeless());
    let mut runs = Vec::from_iter(runs.map(|(time, hashes)| (time, hashes.len())));
    let ids = Some(runs.iter().map(|it| it.1).sum::<usize>()).filter(|it| *it >= ids_min)?;
    runs.sort_unstable();
    let time_at = |rank: usize| {
        let mut seen = 0;
        let run = runs.iter().find(|(_, count)| {
            seen += count;
            seen > rank
        });
        run.map(|it| it.0)
    };
    let (first, last) = (time_at(ids / 4)?, time_at(ids * 3 / 4)?);
    let reach = Some(last - first).filter(|it| *it > 0)?;
    let (first, last) = ((first - reach).max(0), last.saturating_add(reach));
    Some(
        Id {
            time: first,
            hash: 0,
        }..=Id {
            time: last,
            hash: u128::MAX,
        },
    )
}

impl Manifest {
    /// The first in which no segment or list of the `tree` overlaps the `range`.
    pub(super) fn free_lane(&self, tree: Tree, range: &RangeInclusive<Id>) -> Option<u8> {
        let in_the_way =
            (self.segments.iter()).filter(|it| it.tree() == tree && it.overlaps(range));
        let taken = Vec::from_iter(in_the_way.map(|it| it.level));
        LANES.clone().find(|lane| !taken.contains(lane))
    }
}

//! The list of segments, and the decisions on it: which have expired, and which to merge.
//!
//! Ids last for weeks, and a late or timeless one must not cost a read in each of thousands of
//! segments. So those of each kind are merged in levels, as in LevelDB. Above level 0 a level's
//! segments do not overlap, and each level holds eight times the one before. A look-up then meets
//! one segment a level, and a month at 10,000 ids a second has six levels. Since ids mostly come in
//! the order of their times, a segment often moves on without being rewritten.
//!
//! Each generation of short-lived ids has such levels too, and three or four of those are alive.

use std::{collections::HashSet, ops::RangeInclusive, time::Duration};

use itertools::Itertools;
use stratum_model::{Nanos, Version};
use stratum_wire::message;

use super::{
    objects::SegmentName,
    segment::{Generation, Segment, Tree},
};
use crate::{Cutoff, Id, IdExpiry, IdHorizon, IdKind, Shard};

/// How long the legacy ids of blocks and records are kept, in the leaders' uptime.
const LEGACY_PARTS_LIFETIME: Duration = Duration::from_hours(1);

/// Level 0 is merged when it has this many, and level 1 holds as many full ones.
pub(super) const FIRST_LEVELS_SEGMENTS: usize = 4;
const LEVEL_GROWTH: u64 = 8;
/// Segments of level 0 are only merged with each other while they overlap so many times their ids in level 1.
/// The late ids that lanes leave over are few, and overlap all of it.
const REWRITTEN_PER_ID_MAX: u64 = 16;

/// The ids that have left the metadata DB. It is itself a row of the metadata DB.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    /// The ids of every commit up to this version are in the segments, or have expired.
    pub archived_through: Version,
    pub(super) segments: Vec<Segment>,
    /// How far the sweep has come in its listing. That can take hours, so the next leader goes on
    /// from here.
    pub(super) swept_through: Option<SegmentName>,
    /// The newest row under any id that was lost in both copies, and whose segment is listed no longer.
    pub(super) lost_through: Option<Nanos>,
    /// Those ids were committed by this version. Earlier releases do not say.
    pub(super) lost_by: Option<Version>,
    /// Covers the short-lived ids that are gone. It never falls.
    pub(super) cutoff: Cutoff,
    /// As in [`IdHorizon::expired_pairs`]. Release 0.2 leaves it out, and it is then all of `cutoff`.
    pub(super) pairs_cutoff: Option<Cutoff>,
}
message!(Manifest { 1 archived_through, 2 segments, 3 swept_through, 4 lost_through, 67 lost_by, 68 cutoff, 69 pairs_cutoff });

/// The times by which ids are archived, and expire.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// For how long leaders have run.
    pub uptime: Duration,
    /// Rows before this time are gone for good.
    pub dropped_before: Nanos,
    /// With `None`, all ids are archived as lasting ones.
    pub expiry: Option<IdExpiry>,
}

impl Now {
    pub(super) fn cutoff(self) -> Cutoff {
        self.expiry.unwrap_or_default().cutoff
    }

    pub(super) fn generation(self) -> Option<Generation> {
        self.expiry.map(|it| Generation::ending_at(it.generation))
    }
}

/// Segments of one tree that are to be replaced by their union, in the level `into`.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Merge {
    /// From the level before, or from level 0 itself. They are few or small enough to be read at once.
    pub newer: Vec<Segment>,
    /// Those of the level `into` that they overlap, in order.
    pub older: Vec<Segment>,
    pub into: u8,
}

impl Manifest {
    /// Of an `entry` that is about to be replaced by so many `ids`, which are all that could be read of it.
    pub(super) fn note_found(&mut self, entry: &Segment, ids: u64) {
        if ids < entry.ids {
            self.lost_through = self.lost_through.max(entry.newest_row);
            let version = entry.name.began.max(self.archived_through);
            self.lost_by = self.lost_by.max(Some(version));
        }
    }

    /// Says that `ids` of either family are gone.
    pub(super) fn note_lost(&mut self, ids: Cutoff) {
        if ids != Cutoff::default() {
            let all = self.horizon().lost.join(ids);
            (self.lost_by, self.lost_through) = (Some(all.version), Some(all.before - 1));
        }
    }

    /// One that lists the segments of all the `shards`, as a backup or a checkpoint has it. No index can use
    /// it until it has been divided again.
    pub fn of_all<'a>(shards: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut shards = shards.into_iter();
        let mut all = shards.next().cloned().unwrap_or_default();
        for shard in shards {
            all.archived_through = all.archived_through.min(shard.archived_through);
            all.segments.extend_from_slice(&shard.segments);
            all.note_expired(shard.cutoff);
            all.note_expired_pairs(shard.horizon().expired_pairs());
            all.note_lost(shard.horizon().lost);
        }
        all
    }

    /// The inverse of [`Self::of_all`].
    #[must_use]
    pub fn of_shard(&self, shard: Shard) -> Self {
        let mut own = self.clone();
        own.segments.retain(|it| shard.has_segment(it.name));
        own
    }

    /// Says that short-lived ids within the `cutoff` may be gone.
    pub fn note_expired(&mut self, cutoff: Cutoff) {
        self.widen(cutoff, Cutoff::default());
    }

    /// Says that those of blocks and pairs may be gone too, if release 0.2 stored them.
    pub fn note_expired_pairs(&mut self, cutoff: Cutoff) {
        self.widen(cutoff, cutoff);
    }

    fn widen(&mut self, expired: Cutoff, pairs: Cutoff) {
        let all = self.horizon().join(IdHorizon {
            expired,
            expired_pairs: Some(pairs),
            ..IdHorizon::default()
        });
        (self.cutoff, self.pairs_cutoff) = (all.expired, all.expired_pairs);
    }

    /// Covers the ids of blocks and pairs that were ever archived as short-lived, whether or not they are gone.
    pub fn short_lived_pairs(&self) -> Cutoff {
        let kept =
            (self.segments.iter()).filter(|it| it.generation.is_some_and(Generation::has_pairs));
        (kept.map(Segment::cutoff)).fold(self.horizon().expired_pairs(), Cutoff::join)
    }

    /// Which ids it is known to lack.
    pub fn horizon(&self) -> IdHorizon {
        IdHorizon {
            expired: self.cutoff,
            expired_pairs: self.pairs_cutoff,
            lost: Cutoff::through(self.lost_by, self.lost_through),
            ..IdHorizon::default()
        }
    }

    /// The objects that it lists itself, without what lies beneath those that are lists.
    pub fn names(&self) -> impl Iterator<Item = SegmentName> {
        self.segments.iter().map(|segment| segment.name)
    }

    /// Lists `added` in place of `removed`.
    pub(super) fn replace(&mut self, removed: &HashSet<SegmentName>, added: Vec<Segment>) {
        self.segments.retain(|it| !removed.contains(&it.name));
        self.segments.extend(added);
    }

    /// A list is never among them: it must be opened first.
    pub(super) fn expired(&self, now: Now) -> HashSet<SegmentName> {
        let has_expired = |segment: &&Segment| match segment.newest_row {
            Some(_) if segment.list.is_some() => false,
            Some(newest_row) => {
                newest_row < now.dropped_before || segment.has_outlived(now.cutoff())
            }
            None => now.uptime.saturating_sub(segment.written_at) > LEGACY_PARTS_LIFETIME,
        };
        self.segments
            .iter()
            .filter(has_expired)
            .map(|segment| segment.name)
            .collect()
    }

    /// The merge for the level that is furthest over its size, if any is. A full segment has
    /// `segment_ids`. Its inputs may be lists.
    pub(super) fn next_merge(&self, segment_ids: impl Fn(IdKind) -> usize) -> Option<Merge> {
        let trees = self.segments.iter().map(Segment::tree).sorted().dedup();
        let merges = trees.filter_map(|tree| self.next_merge_of(tree, segment_ids(tree.0)));
        let fullest = merges.max_by(|a, b| a.0.total_cmp(&b.0));
        fullest.map(|(_, merge)| merge)
    }

    /// With how many times its size the level is.
    fn next_merge_of(&self, tree: Tree, segment_ids: usize) -> Option<(f64, Merge)> {
        let of_tree = self
            .segments
            .iter()
            .filter(|it| it.tree() == tree && !it.is_legacy());
        let mut levels =
            vec![Vec::new(); usize::from(of_tree.clone().map(|it| it.level).max()?) + 2];
        for segment in of_tree.sorted_by_key(|segment| segment.first) {
            levels[usize::from(segment.level)].push(segment);
        }
        let ids = |segments: &[&Segment]| {
            segments
                .iter()
                .map(|segment| segment.ids as f64)
                .sum::<f64>()
        };
        let fullness = |level: usize| match level.checked_sub(1) {
            None => levels[0].len() as f64 / FIRST_LEVELS_SEGMENTS as f64,
            Some(above_first) => {
                let growth = (LEVEL_GROWTH as f64).powi(above_first as i32);
                ids(&levels[level]) / ((FIRST_LEVELS_SEGMENTS * segment_ids) as f64 * growth)
            }
        };
        let level = (0..levels.len() - 1).max_by(|&a, &b| fullness(a).total_cmp(&fullness(b)));
        let level = level.filter(|&level| fullness(level) >= 1.0)?;

        let owned = |segments: &[&Segment]| segments.iter().copied().cloned().collect_vec();
        let (newer, next) = (owned(&levels[level]), owned(&levels[level + 1]));
        let into = u8::try_from(level + 1).ok()?;
        let merge = if level == 0 {
            // They are all read at once.
            let most = (2 * FIRST_LEVELS_SEGMENTS).min(newer.len());
            let ids_max = (2 * FIRST_LEVELS_SEGMENTS * segment_ids) as f64;
            let fits = |&count: &usize| ids(&levels[0][..count]) <= ids_max;
            let newer = &newer[..(1..=most).rfind(fits).unwrap_or(1)];
            let [own, rewritten] = [newer, overlapped_by(newer, &next)]
                .map(|segments| segments.iter().map(|it| it.ids).sum::<u64>());
            let is_too_few = own <= segment_ids as u64 && own * REWRITTEN_PER_ID_MAX < rewritten;
            match is_too_few && newer.len() > 1 {
                true => Merge::of(newer, &[], 0),
                false => Merge::of(newer, &next, into),
            }
        } else {
            Merge::cheapest(&newer, &next, into)?
        };
        Some((fullness(level), merge))
    }

    /// In order.
    pub(super) fn level(&self, tree: Tree, level: u8) -> Vec<Segment> {
        let entries = self.segments.iter();
        let entries =
            entries.filter(|it| it.tree() == tree && it.level == level && !it.is_legacy());
        entries.cloned().sorted_by_key(|it| it.first).collect()
    }
}

impl Merge {
    /// Of all of `newer`, into the level that has `next`.
    pub fn of(newer: &[Segment], next: &[Segment], into: u8) -> Self {
        Self {
            newer: newer.to_vec(),
            older: overlapped_by(newer, next).to_vec(),
            into,
        }
    }

    /// Of the one of `choices` that rewrites the fewest others for each of its ids.
    pub fn cheapest(choices: &[Segment], next: &[Segment], into: u8) -> Option<Self> {
        let ids = |segments: &[Segment]| segments.iter().map(|it| it.ids as f64).sum::<f64>();
        let cost = |newer| ids(overlapped_by(newer, next)) / ids(newer);
        let newer = choices
            .chunks(1)
            .min_by(|a, b| cost(a).total_cmp(&cost(b)))?;
        Some(Self::of(newer, next, into))
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Segment> {
        self.newer.iter().chain(&self.older)
    }
}

/// From the first id of `segments` to the last.
pub(super) fn hull(segments: &[Segment]) -> Option<RangeInclusive<Id>> {
    let first = segments.iter().map(|it| it.first).min()?;
    Some(first..=segments.iter().map(|it| it.last).max()?)
}

/// The entries of a level above 0 that overlap the hull of `newer`.
pub(super) fn overlapped_by<'a>(newer: &[Segment], level: &'a [Segment]) -> &'a [Segment] {
    let Some(hull) = hull(newer) else { return &[] };
    let rest = &level[level.partition_point(|older| older.last < *hull.start())..];
    &rest[..rest.partition_point(|older| older.first <= *hull.end())]
}

/// A level that has room for so many full segments.
pub(super) fn level_for(segments: usize) -> u8 {
    let levels_of_growth = (segments / FIRST_LEVELS_SEGMENTS)
        .max(1)
        .ilog(LEVEL_GROWTH as usize);
    levels_of_growth as u8 + 2
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Each segment is its level, its first and last time, and its ids.
    pub(in crate::index) fn manifest_of(segments: &[(u8, i64, i64, u64)]) -> Manifest {
        let segment = |(&(level, first, last, ids), unique)| Segment {
            name: SegmentName {
                began: Version(0),
                unique,
            },
            first: Id {
                time: first,
                hash: 0,
            },
            last: Id {
                time: last,
                hash: 0,
            },
            level,
            ids,
            newest_row: Some(last),
            ..Segment::default()
        };
        Manifest {
            segments: segments.iter().zip(0..).map(segment).collect(),
            ..Manifest::default()
        }
    }

    /// A full segment has 10 ids.
    fn check(segments: &[(u8, i64, i64, u64)], expected: Option<(&[u64], &[u64])>) {
        let manifest = manifest_of(segments);
        let numbers = |segments: Vec<Segment>| {
            segments
                .iter()
                .map(|segment| segment.name.unique)
                .collect_vec()
        };
        let merge = manifest
            .next_merge(|_| 10)
            .map(|merge| (numbers(merge.newer), numbers(merge.older)));
        assert_eq!(
            merge,
            expected.map(|(newer, older)| (newer.to_vec(), older.to_vec()))
        );
    }

    #[test]
    fn level_zero_is_merged_with_all_that_lies_between_its_ends() {
        let (young, old) = (
            [(0, 15, 16, 1), (0, 16, 17, 1), (0, 17, 18, 1)],
            [(1, 0, 9, 9), (1, 10, 15, 9)],
        );
        check(&[&young[..], &old].concat(), None);
        check(
            &[&young[..], &old, &[(0, 40, 41, 1), (1, 20, 29, 9)]].concat(),
            Some((&[0, 1, 2, 5], &[4, 6])),
        );
    }

    #[test]
    fn a_few_ids_wait_in_level_zero_rather_than_rewrite_many() {
        let young = [(0, 0, 99, 1); 4];
        let with = |old| [&young[..], &[(1, 5, 50, old)]].concat();
        let merge = |old| Manifest::next_merge(&manifest_of(&with(old)), |_| 100).unwrap();
        assert_eq!((merge(64).into, merge(64).older.len()), (1, 1));
        assert_eq!((merge(65).into, merge(65).older.len()), (0, 0));
    }

    #[test]
    fn a_full_level_gives_up_the_segment_that_rewrites_least() {
        let full = [
            (1, 0, 99, 10),
            (1, 100, 109, 10),
            (1, 110, 119, 10),
            (1, 120, 999, 10),
        ];
        check(
            &[
                &full[..],
                &[(2, 0, 49, 10), (2, 50, 105, 10), (2, 500, 600, 5)],
            ]
            .concat(),
            Some((&[2], &[])),
        );
        check(
            &[&full[..], &[(2, 0, 115, 10), (2, 500, 600, 5)]].concat(),
            Some((&[3], &[5])),
        );
    }
}

//! Chooses the fewest cells of a segment that tell apart what a query must.
//!
//! A projection will do if whatever it has added together is of one class. Of those, the one with the
//! fewest cells in the blocks that can matter is read. Two cases read several:
//!
//! - A search that leaves out one host would need every other host's cells. Instead all rows are counted
//!   from a projection without streams, as if they were of the usual class, and then that host's cells
//!   are moved from the usual class to their own.
//! - A range that starts at 10:03:20 would need the whole hour by ten seconds. Instead the periods that
//!   it has whole are read from a coarser projection.

use super::{Classes, Segment, TICKS_PER_HOUR, UNWANTED, block::BlockEntry};
use crate::Resolution;

/// Some blocks of one projection, and the classes of the numbers in their cells.
pub(super) struct Choice<'s, 'c> {
    pub blocks: Vec<&'s BlockEntry>,
    pub resolution: Resolution,
    pub streams: &'c [u32],
    pub contents: &'c [u32],
    pub attributes: &'c [u32],
    pub ticks: &'c [u32],
    /// For each stream, the class that its rows have been counted in already.
    pub counted_in: Option<&'c [u32]>,
}

/// The classes as projections with less detail see them. `None` where they would be mixed.
pub(super) struct Chooser<'s, 'c> {
    segment: &'s Segment,
    classes: &'c Classes,
    content: Option<Vec<u32>>,
    severities: Option<Vec<u32>>,
    /// The usual class in each group of streams.
    stream_groups: Vec<u32>,
    /// For the streams that are of another: any class, their own, and the usual one.
    unusual: [Vec<u32>; 3],
    /// The ways to divide the ticks among projections.
    divisions: Vec<Vec<Ticks>>,
}

/// By resolution, and then by a period's first tick.
type Ticks = [Option<Vec<u32>>; 4];

fn cells_of(choices: &[Choice]) -> u64 {
    let blocks = choices.iter().flat_map(|it| &it.blocks);
    blocks.map(|it| u64::from(it.cells)).sum()
}

impl<'s, 'c> Chooser<'s, 'c> {
    pub fn new(segment: &'s Segment, classes: &'c Classes) -> Self {
        let (own, groups) = (&classes.streams, &segment.groups);
        let stream_groups = usual_classes(own, &groups.streams);
        let unusual = [0, 1, 2].map(|which| {
            let class = |(&own, &group): (&u32, &u32)| match stream_groups[group as usize] {
                usual if usual == own => UNWANTED,
                usual => [0, own, usual][which],
            };
            Vec::from_iter(own.iter().zip(&groups.streams).map(class))
        });
        let severities = groups.attributes.iter().map(|&it| it as usize);
        Self {
            segment,
            classes,
            content: by_group(classes.contents.iter().map(|&class| (0, class)), 1),
            severities: by_group(severities.zip(classes.attributes.iter().copied()), 256),
            stream_groups,
            unusual,
            divisions: divisions(segment, &classes.ticks),
        }
    }

    /// Together they count each wanted row once.
    pub fn choose(&self) -> Vec<Choice<'s, '_>> {
        let ways = self.divisions.iter();
        let ways = ways.map(|parts| Vec::from_iter(parts.iter().flat_map(|it| self.for_ticks(it))));
        ways.min_by_key(|it| cells_of(it)).expect("there is one")
    }

    fn for_ticks<'a>(&'a self, ticks: &'a Ticks) -> Vec<Choice<'s, 'a>> {
        let with_streams = |it| self.cheapest(true, it, ticks).expect("the base will do");
        let (direct, [any, own, usual]) =
            (vec![with_streams(&self.classes.streams)], &self.unusual);
        let Some(all) = self.cheapest(false, &self.stream_groups, ticks) else {
            return direct;
        };
        let moved = Choice {
            streams: own,
            counted_in: Some(usual),
            ..with_streams(any)
        };
        std::cmp::min_by_key(direct, vec![all, moved], |it| cells_of(it))
    }

    /// Among the projections that have streams, or among those that have groups of them.
    fn cheapest<'a>(
        &'a self,
        has_streams: bool,
        streams: &'a [u32],
        ticks: &'a Ticks,
    ) -> Option<Choice<'s, 'a>> {
        let projections = self.segment.projections.iter();
        let candidates = projections.filter(|it| it.detail.stream == has_streams);
        let choices = candidates.filter_map(|projection| {
            let detail = projection.detail;
            let ticks = ticks[detail.resolution as usize].as_ref()?;
            let matters = |it: &&BlockEntry| {
                ticks.get(it.ticks()).is_none_or(any_wanted)
                    && streams.get(it.streams()).is_none_or(any_wanted)
            };
            Some(Choice {
                contents: match detail.content {
                    true => &self.classes.contents,
                    false => self.content.as_ref()?,
                },
                attributes: match detail.attributes {
                    true => &self.classes.attributes,
                    false => self.severities.as_ref()?,
                },
                blocks: projection.blocks.iter().filter(matters).collect(),
                streams,
                ticks,
                resolution: detail.resolution,
                counted_in: None,
            })
        });
        choices.min_by_key(|it| cells_of(std::slice::from_ref(it)))
    }
}

fn any_wanted(classes: &[u32]) -> bool {
    classes.iter().any(|&it| it != UNWANTED)
}

/// All the ticks together; the whole five minutes apart from the rest; and so on.
fn divisions(segment: &Segment, ticks: &[u32]) -> Vec<Vec<Ticks>> {
    let mut ways = vec![vec![ticks.to_vec()]];
    for resolution in [Resolution::FiveMinutes, Resolution::Minute] {
        let is_stored = (segment.projections.iter()).any(|it| it.detail.resolution == resolution);
        for mut way in ways.clone().into_iter().filter(|_| is_stored) {
            let parts = set_apart(segment, &way.pop().expect("it has a part"), resolution);
            if parts.iter().all(|it| any_wanted(it)) {
                ways.push(way.into_iter().chain(parts).collect());
            }
        }
    }
    let by_resolution = |classes: Vec<u32>| {
        Resolution::ALL.map(|resolution| {
            let length = usize::from(resolution.ticks());
            let start = |tick: usize| (tick / length * length, classes[tick]);
            by_group(segment.ticks.clone().map(start), TICKS_PER_HOUR)
        })
    };
    let divide = |way: Vec<_>| way.into_iter().map(by_resolution).collect();
    ways.into_iter().map(divide).collect()
}

/// The ticks of the periods that are of one class throughout, and the others.
fn set_apart(segment: &Segment, ticks: &[u32], resolution: Resolution) -> [Vec<u32>; 2] {
    let (length, mut parts) = (
        usize::from(resolution.ticks()),
        [(); 2].map(|()| vec![UNWANTED; TICKS_PER_HOUR]),
    );
    let (mut start, last) = segment.ticks.clone().into_inner();
    while start <= last {
        let period = start..(start + 1).next_multiple_of(length).min(last + 1);
        let is_mixed = ticks[period.clone()].iter().any(|&it| it != ticks[start]);
        start = period.end;
        parts[usize::from(is_mixed)][period.clone()].copy_from_slice(&ticks[period]);
    }
    parts
}

/// From members with their groups and classes, the class of each group, if none has two.
fn by_group(members: impl Iterator<Item = (usize, u32)>, groups: usize) -> Option<Vec<u32>> {
    let mut classes = vec![None; groups];
    for (group, class) in members {
        if *classes[group].get_or_insert(class) != class {
            return None;
        }
    }
    Some(
        classes
            .into_iter()
            .map(|it| it.unwrap_or(UNWANTED))
            .collect(),
    )
}

/// For each group, the class that most of its members have, if one does. Else it is any of theirs.
fn usual_classes(classes: &[u32], groups: &[u32]) -> Vec<u32> {
    // Boyer and Moore's majority vote.
    let mut votes = vec![(UNWANTED, 0); groups.iter().max().map_or(0, |&it| it as usize + 1)];
    for (&class, &group) in classes.iter().zip(groups) {
        let vote = &mut votes[group as usize];
        *vote = match *vote {
            (_, 0) => (class, 1),
            (leader, lead) => (leader, if leader == class { lead + 1 } else { lead - 1 }),
        };
    }
    votes.into_iter().map(|it| it.0).collect()
}

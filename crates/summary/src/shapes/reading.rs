//! Adds up a segment's rows by what a query tells apart, from as few cells as will do.
//!
//! The query puts the templates, attribute sets, streams and ticks into *classes*. A projection will
//! do if whatever it has added together is of one class. Of those, the one with the fewest cells in
//! the blocks that can matter is read.
//!
//! A search that leaves out one host would need every other host's cells. Instead all rows are counted
//! from a projection without streams, as if they were of the usual class, and then that host's cells
//! are moved from the usual class to their own.

use stratum_format::derived::Damage;
use stratum_model::Extent;

use super::{
    Segment, TICKS_PER_HOUR,
    block::{Block, BlockEntry, Dimension},
    projection::Projection,
};

/// The class of whatever no matching row has.
pub const UNWANTED: u32 = u32::MAX;

/// A sum's place is the sum of a step for each dimension. One of these puts it beyond the end.
const NOWHERE: u64 = 1 << 60;
/// With more places than this, and than cells, only those that have rows are kept.
const DENSE_SUMS_MIN: u64 = 4_096;
const DENSE_SUMS_MAX: u64 = 1 << 20;
/// Fewer are not added up until the end.
const SPARSE_SUMS_MIN: usize = 1 << 17;

/// The class of each of a segment's streams, contents and attribute sets, and of each tick of its
/// hour. Classes are numbered from 0.
pub struct Classes {
    #[expect(missing_docs, reason = "the names say it")]
    pub streams: Vec<u32>,
    #[expect(missing_docs, reason = "the names say it")]
    pub contents: Vec<u32>,
    #[expect(missing_docs, reason = "the names say it")]
    pub attributes: Vec<u32>,
    #[expect(missing_docs, reason = "the names say it")]
    pub ticks: Vec<u32>,
}

/// The blocks to read of one segment, and the sums of those that have been.
pub struct Reading<'a> {
    segment: &'a Segment,
    passes: Vec<Pass>,
    /// Each with the number of its pass.
    blocks: Vec<(&'a BlockEntry, usize)>,
    /// How many classes each dimension has.
    counts: [u64; 4],
    dense: Vec<i64>,
    /// Each place with its rows, and how many of those are in order.
    sparse: Vec<(u64, i64)>,
    sorted: usize,
}

/// How the cells of one projection are added up: the step of each of their numbers.
struct Pass {
    /// In the order of [`DIMENSIONS`].
    steps: [Vec<u64>; 4],
    /// For each stream, the step of the class that its rows have been counted in already.
    counted_in: Option<Vec<u64>>,
    /// The dimensions in which all steps are the same need not be unpacked.
    constant: [Option<u64>; 4],
}

const DIMENSIONS: [Dimension; 4] = [
    Dimension::Stream,
    Dimension::Content,
    Dimension::Attributes,
    Dimension::Tick,
];

/// A projection that will do, and its blocks that can matter.
struct Choice<'a> {
    projection: &'a Projection,
    blocks: Vec<&'a BlockEntry>,
    cells: u64,
}

/// The classes as projections with less detail see them. `None` where they would be mixed.
struct Coarse<'a> {
    classes: &'a Classes,
    content: Option<Vec<u32>>,
    attributes: Option<Vec<u32>>,
    /// By resolution, and then by a period's first tick.
    ticks: [Option<Vec<u32>>; 4],
}

impl<'a> Reading<'a> {
    /// `None` if there are more combinations of classes than can be numbered.
    pub fn new(segment: &'a Segment, classes: &Classes) -> Option<Self> {
        let all = [
            &classes.streams,
            &classes.contents,
            &classes.attributes,
            &classes.ticks,
        ];
        let count = |of: &Vec<u32>| {
            of.iter()
                .map(|it| it.wrapping_add(1))
                .max()
                .map_or(0, u64::from)
        };
        let counts = all.map(count);
        let places = counts
            .into_iter()
            .try_fold(1, u64::checked_mul)
            .filter(|&it| it < NOWHERE)?;
        let mut reading = Self {
            segment,
            passes: Vec::new(),
            blocks: Vec::new(),
            counts,
            dense: Vec::new(),
            sparse: Vec::new(),
            sorted: 0,
        };
        if places > 0 {
            reading.plan(&Coarse::new(segment, classes));
            let cells: u64 = reading.blocks.iter().map(|it| u64::from(it.0.cells)).sum();
            if places <= cells.clamp(DENSE_SUMS_MIN, DENSE_SUMS_MAX) {
                reading.dense = vec![0; places as usize];
            }
        }
        Some(reading)
    }

    fn plan(&mut self, coarse: &Coarse) {
        let (segment, own) = (self.segment, &coarse.classes.streams);
        let with_streams = |streams: &[u32]| {
            coarse
                .choose(segment, true, streams)
                .expect("the base will do")
        };
        let by_group = usual_classes(own, &segment.groups.streams);
        let usual = Vec::from_iter(
            segment
                .groups
                .streams
                .iter()
                .map(|&it| by_group[it as usize]),
        );
        let only_unusual = |classes: &[u32]| {
            let class = |at: usize| {
                if own[at] == usual[at] {
                    UNWANTED
                } else {
                    classes[at]
                }
            };
            Vec::from_iter((0..own.len()).map(class))
        };
        let (direct, moved) = (
            with_streams(own),
            with_streams(&only_unusual(&vec![0; own.len()])),
        );
        match coarse.choose(segment, false, &by_group) {
            Some(all) if all.cells + moved.cells < direct.cells => {
                self.add_pass(coarse, all, &by_group, None);
                self.add_pass(
                    coarse,
                    moved,
                    &only_unusual(own),
                    Some(&only_unusual(&usual)),
                );
            }
            _ => self.add_pass(coarse, direct, own, None),
        }
    }

    fn add_pass(
        &mut self,
        coarse: &Coarse,
        choice: Choice<'a>,
        streams: &[u32],
        counted_in: Option<&[u32]>,
    ) {
        if choice.blocks.is_empty() {
            return;
        }
        let steps_of = |dimension: usize, classes: &[u32]| {
            let stride: u64 = self.counts[dimension + 1..].iter().product();
            let step = |&class: &u32| {
                if class == UNWANTED {
                    NOWHERE
                } else {
                    u64::from(class) * stride
                }
            };
            Vec::from_iter(classes.iter().map(step))
        };
        let [content, attributes, ticks] = coarse.of(choice.projection).expect("it was chosen");
        let classes = [streams, content, attributes, ticks];
        let steps: [_; 4] = std::array::from_fn(|it| steps_of(it, classes[it]));
        let constant = |steps: &[u64]| {
            steps
                .first()
                .copied()
                .filter(|first| steps.iter().all(|it| it == first))
        };
        let mut constant = steps.each_ref().map(|it| constant(it));
        constant[0] = constant[0].filter(|_| counted_in.is_none());
        let counted_in = counted_in.map(|it| steps_of(0, it));
        self.blocks
            .extend(choice.blocks.iter().map(|&it| (it, self.passes.len())));
        self.passes.push(Pass {
            steps,
            counted_in,
            constant,
        });
    }

    /// The most combinations of classes that can have rows.
    pub fn sums_max(&self) -> usize {
        let cells: u64 = self.blocks.iter().map(|it| u64::from(it.0.cells)).sum();
        cells.min(self.counts.iter().product()) as usize
    }

    /// What is to be read.
    pub fn extents(&self) -> impl ExactSizeIterator<Item = Extent> {
        self.blocks
            .iter()
            .map(|it| self.segment.in_object(it.0.extent))
    }

    /// `bytes` are those at the extent with this number.
    pub fn add(&mut self, number: usize, bytes: &[u8]) -> Result<(), Damage> {
        let (entry, pass) = self.blocks[number];
        let (block, pass) = (Block::open(entry, bytes)?, &self.passes[pass]);
        let rows = block.rows()?;
        let mut places = vec![pass.constant.iter().flatten().sum::<u64>(); rows.len()];
        for at in (1..4).filter(|&at| pass.constant[at].is_none()) {
            step(&mut places, &block.column(DIMENSIONS[at])?, &pass.steps[at])?;
        }
        let mut add = |places: &[u64], sign: i64| {
            let cells = places
                .iter()
                .zip(&rows)
                .map(|(&place, &rows)| (place, sign * i64::from(rows)));
            if self.dense.is_empty() {
                self.sparse.extend(cells.filter(|it| it.0 < NOWHERE));
            } else {
                for (place, rows) in cells {
                    if let Some(sum) = self.dense.get_mut(place as usize) {
                        *sum += rows;
                    }
                }
            }
        };
        if pass.constant[0].is_none() {
            let streams = block.column(Dimension::Stream)?;
            if let Some(counted_in) = &pass.counted_in {
                let mut places = places.clone();
                step(&mut places, &streams, counted_in)?;
                add(&places, -1);
            }
            step(&mut places, &streams, &pass.steps[0])?;
        }
        add(&places, 1);
        if self.sparse.len() > 2 * self.sorted + SPARSE_SUMS_MIN {
            self.add_up_sparse();
        }
        Ok(())
    }

    fn add_up_sparse(&mut self) {
        // Cells come in long runs that are in order, which the stable sort makes use of.
        self.sparse.sort_by_key(|it| it.0);
        self.sparse.dedup_by(|next, last| {
            last.1 += if next.0 == last.0 { next.1 } else { 0 };
            next.0 == last.0
        });
        self.sorted = self.sparse.len();
    }

    /// Each combination of a stream's, a content's, an attribute set's and a tick's class that has
    /// rows, and how many.
    pub fn sums(mut self) -> impl Iterator<Item = ([usize; 4], i64)> {
        self.add_up_sparse();
        let all = (0..).zip(self.dense).chain(self.sparse);
        all.filter(|it| it.1 != 0).map(move |(mut place, rows)| {
            let mut classes = [0; 4];
            for (class, count) in classes.iter_mut().zip(self.counts).rev() {
                // Most dimensions have one class, and a division takes as long as all the rest.
                (*class, place) = match count {
                    1 => (0, place),
                    _ if place < count => (place as usize, 0),
                    _ => ((place % count) as usize, place / count),
                };
            }
            (classes, rows)
        })
    }
}

#[inline]
fn step(places: &mut [u64], numbers: &[u32], steps: &[u64]) -> Result<(), Damage> {
    for (place, &number) in places.iter_mut().zip(numbers) {
        let Some(step) = steps.get(number as usize) else {
            return Err(Damage::new("a cell has a number that its segment lacks"));
        };
        *place += step;
    }
    Ok(())
}

impl<'a> Coarse<'a> {
    fn new(segment: &Segment, classes: &'a Classes) -> Self {
        let ticks = crate::Resolution::ALL.map(|resolution| {
            let length = usize::from(resolution.ticks());
            let start = |tick: usize| (tick / length * length, classes.ticks[tick]);
            by_group(segment.ticks.clone().map(start), TICKS_PER_HOUR)
        });
        let severities = segment.groups.attributes.iter().map(|&it| it as usize);
        Self {
            classes,
            content: by_group(classes.contents.iter().map(|&class| (0, class)), 1),
            attributes: by_group(severities.zip(classes.attributes.iter().copied()), 256),
            ticks,
        }
    }

    /// The classes of a projection's contents, attributes and ticks, if it will do.
    fn of(&self, Projection { detail, .. }: &Projection) -> Option<[&[u32]; 3]> {
        let full = [&self.classes.contents, &self.classes.attributes];
        Some([
            if detail.content {
                full[0]
            } else {
                self.content.as_ref()?
            },
            if detail.attributes {
                full[1]
            } else {
                self.attributes.as_ref()?
            },
            self.ticks[detail.resolution as usize].as_ref()?,
        ])
    }

    /// The cheapest of the projections that have streams, or of those that have groups of them.
    fn choose<'s>(
        &self,
        segment: &'s Segment,
        has_streams: bool,
        streams: &[u32],
    ) -> Option<Choice<'s>> {
        let wants =
            |classes: Option<&[u32]>| classes.is_none_or(|it| it.iter().any(|&it| it != UNWANTED));
        let choice = |projection: &'s Projection| {
            let [.., ticks] = self.of(projection)?;
            let matters =
                |it: &&BlockEntry| wants(ticks.get(it.ticks())) && wants(streams.get(it.streams()));
            let blocks = Vec::from_iter(projection.blocks.iter().filter(matters));
            let cells = blocks.iter().map(|it| u64::from(it.cells)).sum();
            Some(Choice {
                projection,
                blocks,
                cells,
            })
        };
        let candidates = segment
            .projections
            .iter()
            .filter(|it| it.detail.stream == has_streams);
        candidates.filter_map(choice).min_by_key(|it| it.cells)
    }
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

//! Adds up a segment's rows by what a query tells apart, from as few cells as will do.
//!
//! The query puts the templates, attribute sets, streams and ticks into *classes*. Each combination of
//! classes has a *place*, and a cell finds its own by a look-up for each of its numbers.

use stratum_format::derived::Damage;
use stratum_model::Extent;

use super::{
    Segment,
    block::{Block, BlockEntry, Dimension},
    choice::{Choice, Chooser},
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
    /// Those of the attributes and of the content, if all are the same. They then need not be unpacked.
    constant: [Option<u64>; 2],
    /// Its cells have only every so many ticks.
    ticks_in_period: usize,
}

/// The content is last, so that the durations of one group of spans have neighbouring places.
const DIMENSIONS: [Dimension; 4] = [
    Dimension::Stream,
    Dimension::Attributes,
    Dimension::Tick,
    Dimension::Content,
];

/// The sums that differ only in the class of their content.
#[expect(missing_docs, reason = "the fields are classes")]
pub struct Series<'a> {
    pub stream: u32,
    pub attributes: u32,
    pub tick: u32,
    first_place: u64,
    sums: &'a [(u64, i64)],
}

impl Series<'_> {
    /// Each class that has rows, in order, and how many.
    #[inline]
    pub fn contents(&self) -> impl Iterator<Item = (u32, i64)> + Clone {
        (self.sums.iter()).map(|&(place, rows)| ((place - self.first_place) as u32, rows))
    }
}

impl<'a> Reading<'a> {
    /// `None` if there are more combinations of classes than can be numbered.
    pub fn new(segment: &'a Segment, classes: &Classes) -> Option<Self> {
        let all = [
            &classes.streams,
            &classes.attributes,
            &classes.ticks,
            &classes.contents,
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
            for choice in Chooser::new(segment, classes).choose() {
                reading.add_pass(choice);
            }
            let cells: u64 = reading.blocks.iter().map(|it| u64::from(it.0.cells)).sum();
            if places <= cells.clamp(DENSE_SUMS_MIN, DENSE_SUMS_MAX) {
                reading.dense = vec![0; places as usize];
            }
        }
        Some(reading)
    }

    fn add_pass(&mut self, choice: Choice<'a, '_>) {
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
        let classes = [
            choice.streams,
            choice.attributes,
            choice.ticks,
            choice.contents,
        ];
        let steps: [_; 4] = std::array::from_fn(|it| steps_of(it, classes[it]));
        let constant = [1, 3].map(|at| constant(steps[at].iter()));
        let counted_in = choice.counted_in.map(|it| steps_of(0, it));
        self.blocks
            .extend(choice.blocks.iter().map(|&it| (it, self.passes.len())));
        self.passes.push(Pass {
            steps,
            counted_in,
            constant,
            ticks_in_period: choice.resolution.ticks().into(),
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
        let [of_attributes, of_content] = pass.constant;
        let streams = pass.steps[0].get(entry.streams());
        let ticks = pass.steps[2].get(entry.ticks());
        let constant = [
            streams.and_then(|it| constant(it.iter()).filter(|_| pass.counted_in.is_none())),
            of_attributes,
            ticks.and_then(|it| constant(it.iter().step_by(pass.ticks_in_period))),
            of_content,
        ];
        let mut places = vec![constant.iter().flatten().sum::<u64>(); rows.len()];
        // The content first, since a rare word leaves most blocks with nothing.
        for at in (1..4).rev().filter(|&at| constant[at].is_none()) {
            step(&mut places, &block.column(DIMENSIONS[at])?, &pass.steps[at])?;
            if places.iter().all(|&it| it >= NOWHERE) {
                return Ok(());
            }
        }
        let mut add = |places: &[u64], sign: i64| {
            let cells = places
                .iter()
                .zip(&rows)
                .map(|(&place, &rows)| (place, sign * i64::from(rows)));
            if self.dense.is_empty() {
                self.sparse.reserve(rows.len());
                self.sparse.extend(cells.filter(|it| it.0 < NOWHERE));
            } else {
                for (place, rows) in cells {
                    if let Some(sum) = self.dense.get_mut(place as usize) {
                        *sum += rows;
                    }
                }
            }
        };
        if constant[0].is_none() {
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

    /// Shows each combination of classes that has rows.
    pub fn finish(mut self, mut visit: impl FnMut(Series)) {
        self.add_up_sparse();
        self.sparse.retain(|it| it.1 != 0);
        (self.sparse).extend((0..).zip(self.dense).filter(|it| it.1 != 0));
        let (mut rest, [_, attributes, ticks, contents]) = (&self.sparse[..], self.counts);
        while let [(place, _), ..] = rest {
            let (series, first_place) = (place / contents, place - place % contents);
            let own = rest.iter().take_while(|it| it.0 < first_place + contents);
            let sums;
            (sums, rest) = rest.split_at(own.count());
            visit(Series {
                stream: (series / ticks / attributes) as u32,
                attributes: (series / ticks % attributes) as u32,
                tick: (series % ticks) as u32,
                first_place,
                sums,
            });
        }
    }
}

fn constant<'a>(mut steps: impl Iterator<Item = &'a u64>) -> Option<u64> {
    let first = steps.next()?;
    steps.all(|it| it == first).then_some(*first)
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

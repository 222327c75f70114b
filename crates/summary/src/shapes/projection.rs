//! Chooses the projections that a segment keeps, and makes them.
//!
//! Each candidate could be answered from the smallest projection so far that has all that it has. It
//! is kept if it is much smaller than that, which a sample tells. So a quiet service has only its
//! base, and a service with a thousand hosts has no projection by host that is as large as its rows.

use std::{borrow::Cow, ops::RangeInclusive};

use stratum_format::derived::Blocks;

use super::{
    Cell, TICKS_PER_HOUR,
    block::{self, BlockEntry},
};
use crate::Resolution;

/// So few are read in half a millisecond, which no projection could better by much.
const CELLS_TO_PROJECT_MIN: usize = 65_536;
const SAMPLE_CELLS: usize = 32_768;
/// Each resolution, with how many times smaller a projection must be. A day's chart steps by five
/// minutes, so those come first. Fine periods are asked for only over short ranges, so they save less.
const CANDIDATES: [(Resolution, usize); 4] = [
    (Resolution::FiveMinutes, 3),
    (Resolution::Hour, 3),
    (Resolution::TenSeconds, 8),
    (Resolution::Minute, 8),
];
/// In a window. One stream's cells take a read in each, and a query that starts within one reads
/// all of it. Without streams, windows only cost a little compression.
const WINDOW_CELLS_MAX: usize = 1 << 20;
const WINDOW_CELLS_MAX_WITHOUT_STREAMS: usize = 32_768;

/// What a projection tells apart.
#[derive(Clone, Copy, Debug)]
pub(super) struct Detail {
    /// If not, cells have a group of streams.
    pub stream: bool,
    /// If not, it is 0.
    pub content: bool,
    /// If not, cells have a severity.
    pub attributes: bool,
    /// A cell has the first tick of its period.
    pub resolution: Resolution,
}

#[derive(Debug)]
pub(super) struct Projection {
    pub detail: Detail,
    pub blocks: Vec<BlockEntry>,
}

stratum_wire::message!(Detail { 1 stream, 2 content, 3 attributes, 4 resolution });
stratum_wire::message!(Projection { 1 detail, 2 blocks });

/// What stands for each label where its dimension is left out.
pub(super) struct Groups {
    pub attributes: Vec<u32>,
    pub streams: Vec<u32>,
}

impl Detail {
    pub const BASE: Self = Self {
        stream: true,
        content: true,
        attributes: true,
        resolution: Resolution::TenSeconds,
    };

    pub fn covers(self, other: Self) -> bool {
        self.stream >= other.stream
            && self.content >= other.content
            && self.attributes >= other.attributes
            && self.resolution <= other.resolution
    }
}

/// The window of each tick.
pub(super) struct Windows([u8; TICKS_PER_HOUR]);

impl Windows {
    pub fn of_base(cells: usize, ticks: &RangeInclusive<u16>) -> Self {
        Self::new(Detail::BASE, cells, ticks)
    }

    fn new(detail: Detail, cells: usize, ticks: &RangeInclusive<u16>) -> Self {
        let most = match detail.stream {
            true => WINDOW_CELLS_MAX,
            false => WINDOW_CELLS_MAX_WITHOUT_STREAMS,
        };
        let fits =
            |it: &Resolution| cells * ticks.len().min(it.ticks().into()) / ticks.len() <= most;
        let length = Resolution::ALL.into_iter().rfind(fits);
        let length = usize::from(length.unwrap_or(Resolution::TenSeconds).ticks());
        let (first, last) = (
            usize::from(*ticks.start()) / length,
            usize::from(*ticks.end()) / length,
        );
        // Where there would be over 256, each has two periods.
        let shift = u32::from(last - first > u8::MAX.into());
        Self(std::array::from_fn(|tick| {
            ((tick / length).saturating_sub(first) >> shift) as u8
        }))
    }

    #[inline]
    pub fn of(&self, tick: u16) -> u8 {
        self.0[usize::from(tick)]
    }
}

/// Writes the base, which is in order, and the projections that are worth keeping.
pub(super) fn write(
    base: &[Cell],
    groups: &Groups,
    ticks: &RangeInclusive<u16>,
    out: &mut Blocks,
) -> Vec<Projection> {
    let mut kept = vec![(Detail::BASE, Cow::Borrowed(base))];
    for (resolution, gain) in CANDIDATES {
        for dimensions in [7, 6, 5, 3, 4, 2, 1, 0] {
            let [stream, content, attributes] = [4, 2, 1].map(|bit| dimensions & bit != 0);
            let detail = Detail {
                stream,
                content,
                attributes,
                resolution,
            };
            let covering = kept.iter().filter(|it| it.0.covers(detail));
            let (from, cells) = covering
                .min_by_key(|it| it.1.len())
                .expect("the base covers all");
            if cells.len() < CELLS_TO_PROJECT_MIN {
                continue;
            }
            let projector = Projector {
                from: *from,
                to: detail,
                groups,
                ticks,
            };
            let (sampled, sums) = projector.sample(cells);
            if sums * gain <= sampled {
                let sums = projector.project(cells.iter().copied(), cells.len() * sums / sampled);
                kept.push((detail, sums.into()));
            }
        }
    }
    let write = |(detail, cells): (Detail, Cow<[Cell]>)| Projection {
        detail,
        blocks: block::write(&cells, out),
    };
    kept.into_iter().map(write).collect()
}

struct Projector<'a> {
    from: Detail,
    to: Detail,
    groups: &'a Groups,
    ticks: &'a RangeInclusive<u16>,
}

impl Projector<'_> {
    /// `expected` is about how many cells come of them.
    fn project(&self, cells: impl Iterator<Item = Cell>, expected: usize) -> Vec<Cell> {
        let Self {
            from,
            to,
            groups,
            ticks,
        } = *self;
        let (windows, length) = (Windows::new(to, expected, ticks), to.resolution.ticks());
        let starts: [u16; TICKS_PER_HOUR] = std::array::from_fn(|it| it as u16 / length * length);
        let group = |groups: &[u32], is_dropped: bool, number: u32| match is_dropped {
            true => groups[number as usize],
            false => number,
        };
        let project = |cell: Cell| {
            let numbers = [
                group(&groups.streams, from.stream && !to.stream, cell.stream()),
                if to.content { cell.content() } else { 0 },
                group(
                    &groups.attributes,
                    from.attributes && !to.attributes,
                    cell.attributes(),
                ),
            ];
            let tick = starts[usize::from(cell.tick())];
            Cell::new(numbers, tick, cell.rows()).in_window(windows.of(tick))
        };
        Cell::add_up(cells.map(project), expected)
    }

    /// How many cells a sample has, and how many they add up to. The sample is cut along a dimension
    /// that is kept, so that it has all the cells that would be added together.
    fn sample(&self, cells: &[Cell]) -> (usize, usize) {
        let (middle, length) = (cells[cells.len() / 2], self.to.resolution.ticks());
        let start = middle.tick() / length * length;
        let periods = self.ticks.len().div_ceil(length.into());
        let one_in = 1 << (cells.len() / periods / SAMPLE_CELLS).max(1).ilog2();
        let mask = |is_kept: bool| if is_kept { one_in - 1 } else { 0 };
        let by_streams = self.to.stream && self.groups.streams.len() as u32 >= 2 * one_in;
        let (of_stream, of_content) = (mask(by_streams), mask(!by_streams && self.to.content) & 7);
        let is_sampled = |cell: &Cell| {
            cell.tick().wrapping_sub(start) < length
                && (cell.stream() ^ middle.stream()) & of_stream == 0
                && (cell.content() ^ middle.content()) & of_content == 0
        };
        let mut sampled = 0;
        let sample = cells.iter().copied().filter(is_sampled);
        let sums = self.project(sample.inspect(|_| sampled += 1), SAMPLE_CELLS);
        (sampled, sums.len())
    }
}

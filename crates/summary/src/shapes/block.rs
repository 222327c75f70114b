//! A run of a projection's cells, stored column by column.
//!
//! Cells are in order, so each coordinate is stored as its difference from the last, which is mostly
//! 0 or small. A query unpacks only the columns that it tells apart.

use std::ops::RangeInclusive;

use stratum_format::derived::{Blocks, Damage, Packed, decode};
use stratum_model::Extent;

use super::Cell;

/// About 25 kB, read in a tenth of a millisecond.
const CELLS_MAX: usize = 16_384;
/// A block with fewer goes on into the next window.
const CELLS_MIN: usize = 2_048;

/// Where a block is, and the least and greatest of what it has.
#[derive(Clone, Debug)]
pub(super) struct BlockEntry {
    /// From the start of the segment.
    pub extent: Extent,
    pub cells: u32,
    first_tick: u32,
    last_tick: u32,
    first_stream: u32,
    last_stream: u32,
}

struct Stored {
    streams: Packed,
    contents: Packed,
    attributes: Packed,
    ticks: Packed,
    rows: Packed,
}

stratum_wire::message!(BlockEntry {
    1 extent, 2 cells, 3 first_tick, 4 last_tick, 5 first_stream, 6 last_stream
});
stratum_wire::message!(Stored { 1 streams, 2 contents, 3 attributes, 4 ticks, 5 rows });

impl BlockEntry {
    pub fn ticks(&self) -> RangeInclusive<usize> {
        self.first_tick as usize..=self.last_tick as usize
    }

    pub fn streams(&self) -> RangeInclusive<usize> {
        self.first_stream as usize..=self.last_stream as usize
    }
}

/// The cells are in order.
pub(super) fn write(mut cells: &[Cell], out: &mut Blocks) -> Vec<BlockEntry> {
    let mut entries = Vec::new();
    while !cells.is_empty() {
        let most = &cells[..cells.len().min(CELLS_MAX)];
        let window = most[most.len().min(CELLS_MIN) - 1].window();
        let block;
        (block, cells) = cells.split_at(most.partition_point(|cell| cell.window() <= window));
        entries.push(write_one(block, out));
    }
    entries
}

fn write_one(cells: &[Cell], out: &mut Blocks) -> BlockEntry {
    fn bounds(values: impl Iterator<Item = u32>) -> (u32, u32) {
        values.fold((u32::MAX, 0), |(min, max), it| (min.min(it), max.max(it)))
    }
    fn differences(values: impl Iterator<Item = u32>) -> Packed {
        let mut last = 0;
        Packed::new(values.map(|value| {
            let step = value.wrapping_sub(std::mem::replace(&mut last, value)) as i32;
            u64::from((step << 1 ^ step >> 31) as u32)
        }))
    }
    let ticks = || cells.iter().map(|cell| u32::from(cell.tick()));
    let (first_tick, last_tick) = bounds(ticks());
    let (first_stream, last_stream) = bounds(cells.iter().map(|cell| cell.stream()));
    // Ticks start again with each shape, so their differences go round instead of back.
    let (span, mut last) = (last_tick - first_tick + 1, first_tick);
    let step = |tick: u32| {
        let before = std::mem::replace(&mut last, tick);
        u64::from(tick + if tick < before { span } else { 0 } - before)
    };
    let stored = Stored {
        streams: differences(cells.iter().map(|cell| cell.stream())),
        contents: differences(cells.iter().map(|cell| cell.content())),
        attributes: differences(cells.iter().map(|cell| cell.attributes())),
        ticks: Packed::new(ticks().map(step)),
        rows: Packed::new(cells.iter().map(|cell| cell.rows().into())),
    };
    BlockEntry {
        extent: out.push(&stratum_wire::encode(&stored)),
        cells: cells.len() as u32,
        first_tick,
        last_tick,
        first_stream,
        last_stream,
    }
}

/// One of a cell's coordinates.
#[derive(Clone, Copy)]
pub(super) enum Dimension {
    Stream,
    Content,
    Attributes,
    Tick,
}

/// A block whose columns are still packed.
pub(super) struct Block<'a> {
    entry: &'a BlockEntry,
    stored: Stored,
}

impl<'a> Block<'a> {
    pub fn open(entry: &'a BlockEntry, bytes: &[u8]) -> Result<Self, Damage> {
        let stored = decode(bytes)?;
        Ok(Self { entry, stored })
    }

    /// Unpacks every column.
    pub fn check(&self) -> Result<(), Damage> {
        let Stored {
            streams,
            contents,
            attributes,
            ticks,
            rows,
        } = &self.stored;
        let mut columns = [streams, contents, attributes, ticks, rows].into_iter();
        columns.try_for_each(|column| self.unpack(column).map(drop))
    }

    pub fn rows(&self) -> Result<Vec<u32>, Damage> {
        self.unpack(&self.stored.rows)
    }

    pub fn column(&self, dimension: Dimension) -> Result<Vec<u32>, Damage> {
        let packed = match dimension {
            Dimension::Stream => &self.stored.streams,
            Dimension::Content => &self.stored.contents,
            Dimension::Attributes => &self.stored.attributes,
            Dimension::Tick => return self.ticks(),
        };
        let (mut values, mut last) = (self.unpack(packed)?, 0u32);
        for value in &mut values {
            last = last.wrapping_add(*value >> 1 ^ (*value & 1).wrapping_neg());
            *value = last;
        }
        Ok(values)
    }

    fn ticks(&self) -> Result<Vec<u32>, Damage> {
        let (first, mut values) = (self.entry.first_tick, self.unpack(&self.stored.ticks)?);
        let (span, mut last) = (self.entry.last_tick - first + 1, 0u32);
        for value in &mut values {
            last = last.wrapping_add(*value);
            last = last.min(last.wrapping_sub(span));
            *value = last.wrapping_add(first);
        }
        Ok(values)
    }

    fn unpack(&self, packed: &Packed) -> Result<Vec<u32>, Damage> {
        let values = packed.unpack_narrow()?;
        let is_whole = values.len() == self.entry.cells as usize;
        Damage::check(is_whole, "a block's columns differ in length")?;
        Ok(values)
    }
}

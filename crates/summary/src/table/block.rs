//! A run of keys with their cells, stored column by column.
//!
//! Each key is stored as the length that it shares with the one before, and the rest. A key's cells
//! are cut into *series*, one for each label. Labels rise within a key and periods within a series,
//! so all but the first of each are stored as steps, which are mostly 1.

use std::sync::Arc;

use bytes::Bytes;
use stratum_format::derived::{Damage, Packed, compress, decode, decompress};

use super::{Cell, Row};
use crate::{Lookup, interner::Arena};

/// Far above what is written, so that damaged bytes cannot ask for all the memory.
const TEXT_BYTES_MAX: usize = 64 << 20;

/// One decoded block of a summary.
#[derive(Default)]
pub struct Block {
    /// Those of the whole summary.
    pub(crate) labels: Arc<Arena<u8>>,
    pub(super) rows: Rows,
}

/// Keys in order, with the cells of each. A key with very many cells comes several times.
#[derive(Default)]
pub(super) struct Rows {
    keys: Arena<u8>,
    cells: Arena<Cell>,
}

struct Stored {
    suffixes: Bytes,
    /// These three have a number for each key.
    shared_lengths: Packed,
    suffix_lengths: Packed,
    series_counts: Packed,
    /// For each key's first series, and for each other.
    first_labels: Packed,
    label_steps: Packed,
    series_lengths: Packed,
    /// For each series' first cell, and for each other.
    first_periods: Packed,
    period_steps: Packed,
    counts: Packed,
}

stratum_wire::message!(Stored {
    1 suffixes, 2 shared_lengths, 3 suffix_lengths, 4 series_counts, 5 first_labels, 6 label_steps,
    7 series_lengths, 8 first_periods, 9 period_steps, 10 counts
});

impl Rows {
    pub fn push(&mut self, row: Row) {
        self.keys.push(row.key);
        self.cells.push(row.cells);
    }

    pub fn len(&self) -> u32 {
        self.keys.len()
    }

    #[inline]
    pub fn get(&self, number: u32) -> Row<'_> {
        Row {
            key: self.keys.get(number),
            cells: self.cells.get(number),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        (0..self.len()).map(|number| self.get(number))
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.cells.clear();
    }

    pub fn encode(&self) -> Vec<u8> {
        let (mut suffixes, mut last) = (Vec::new(), &[][..]);
        let [mut shared, mut own, mut series_counts, mut first_labels] = [const { Vec::new() }; 4];
        let [mut label_steps, mut lengths, mut firsts, mut steps] = [const { Vec::new() }; 4];
        for Row { key, cells } in self.iter() {
            let (same, series_before) = (shared_length(key, last), lengths.len());
            suffixes.extend_from_slice(&key[same..]);
            shared.push(same as u32);
            own.push((key.len() - same) as u32);
            last = key;
            first_labels.push(cells[0].label);
            let mut before = None;
            for series in cells.chunk_by(|a, b| a.label == b.label) {
                let Cell { label, period, .. } = series[0];
                label_steps.extend(before.replace(label).map(|it| label.wrapping_sub(it)));
                lengths.push(series.len() as u32);
                firsts.push(period.into());
                let step = |pair: &[Cell]| u32::from(pair[1].period.wrapping_sub(pair[0].period));
                steps.extend(series.windows(2).map(step));
            }
            series_counts.push((lengths.len() - series_before) as u32);
        }
        let pack = |numbers: Vec<u32>| Packed::new(numbers.into_iter().map(u64::from));
        stratum_wire::encode(&Stored {
            suffixes: compress(&suffixes).into(),
            shared_lengths: pack(shared),
            suffix_lengths: pack(own),
            series_counts: pack(series_counts),
            first_labels: pack(first_labels),
            label_steps: pack(label_steps),
            series_lengths: pack(lengths),
            first_periods: pack(firsts),
            period_steps: pack(steps),
            counts: Packed::new(self.cells.items().iter().map(|cell| zigzag(cell.count))),
        })
    }
}

impl Block {
    pub(super) fn decode(bytes: &[u8], labels: Arc<Arena<u8>>) -> Result<Self, Damage> {
        let stored: Stored = decode(bytes)?;
        let rows = Rows {
            keys: decode_keys(&stored)?,
            cells: decode_cells(&stored, labels.len())?,
        };
        let is_whole = rows.cells.len() == rows.len();
        Damage::check(is_whole, "a block's columns differ in length")?;
        Ok(Self { labels, rows })
    }

    /// The tail and the cells of each key that a look-up wants. The cells are those of whole windows.
    pub(crate) fn find<'a>(
        &'a self,
        lookup: &'a Lookup,
    ) -> impl Iterator<Item = (&'a [u8], &'a [Cell])> {
        let (first, last) = (&lookup.heads.start()[..], &lookup.heads.end()[..]);
        let split = |row: Row<'a>| (row.key.split_at(last.len().min(row.key.len())), row.cells);
        (self
            .rows
            .iter()
            .skip_while(move |row| row.key < first)
            .map(split))
        .take_while(move |((head, _), _)| *head <= last)
        .map(|((_, tail), cells)| (tail, cells))
    }
}

fn decode_keys(stored: &Stored) -> Result<Arena<u8>, Damage> {
    let suffixes = decompress(&stored.suffixes, TEXT_BYTES_MAX as u64)?;
    let (mut keys, mut rest) = (Arena::default(), &suffixes[..]);
    let lengths =
        (stored.shared_lengths.unpack()?.into_iter()).zip(stored.suffix_lengths.unpack()?);
    for (shared, own) in lengths {
        let suffix = rest.split_off(..own as usize);
        let suffix = suffix.filter(|_| keys.items().len() <= TEXT_BYTES_MAX);
        keys.push_after_last(shared as usize, suffix.ok_or_else(senseless_key)?);
    }
    Ok(keys)
}

pub(super) fn senseless_key() -> Damage {
    Damage::new("a key makes no sense")
}

fn decode_cells(stored: &Stored, label_count: u32) -> Result<Arena<Cell>, Damage> {
    let short = || Damage::new("a block's columns differ in length");
    let cell = |count| Cell {
        count: unzigzag(count),
        ..Cell::default()
    };
    let mut cells = Vec::from_iter(stored.counts.unpack()?.into_iter().map(cell));
    let (mut rest, mut cell_counts) = (&mut cells[..], Vec::new());
    let mut all_series =
        (stored.series_lengths.unpack()?.into_iter()).zip(stored.first_periods.unpack()?);
    let mut label_steps = stored.label_steps.unpack()?.into_iter();
    let mut period_steps = stored.period_steps.unpack()?.into_iter();
    let keys = (stored.series_counts.unpack()?.into_iter()).zip(stored.first_labels.unpack()?);
    for (series_count, mut label) in keys {
        let left = rest.len();
        for number in 0..series_count {
            if number > 0 {
                label = label.wrapping_add(label_steps.next().ok_or_else(short)?);
            }
            Damage::check(label < label_count.into(), "a cell has an unknown label")?;
            let (length, mut period) = all_series.next().ok_or_else(short)?;
            let series = rest.split_off_mut(..length as usize).ok_or_else(short)?;
            for (number, cell) in series.iter_mut().enumerate() {
                if number > 0 {
                    period = period.wrapping_add(period_steps.next().ok_or_else(short)?);
                }
                (cell.label, cell.period) = (label as u32, period as u16);
            }
        }
        cell_counts.push((left - rest.len()) as u64);
    }
    Arena::cut(cells, &cell_counts).ok_or_else(short)
}

fn shared_length(one: &[u8], other: &[u8]) -> usize {
    let (ones, others) = (one.as_chunks::<8>().0, other.as_chunks::<8>().0);
    let whole = 8 * ones.iter().zip(others).take_while(|(a, b)| a == b).count();
    whole
        + one[whole..]
            .iter()
            .zip(&other[whole..])
            .take_while(|(a, b)| a == b)
            .count()
}

fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

//! A run of keys with their cells, stored column by column.
//!
//! Each key is stored as the length that it shares with the one before, and the rest. A key's cells
//! are cut into *series*, one for each label. Labels rise within a key and periods within a series,
//! so all but the first of each are stored as steps, which are mostly 1.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use stratum_format::derived::{Damage, Packed, compress, decode, decompress};

use super::{Cell, Row};
use crate::{Longest, Lookup, interner::Arena};

/// Far above what is written, so that damaged bytes cannot ask for all the memory.
const TEXT_BYTES_MAX: usize = 64 << 20;

/// One block of a summary. Its cells are unpacked only if one of its keys is wanted.
pub struct Block {
    /// Those of the whole summary.
    pub(crate) labels: Arc<Arena<u8>>,
    keys: Arena<u8>,
    stored: Stored,
}

/// A block's cells, column by column, as in [`Stored`].
pub(crate) struct Unpacked {
    /// The number of each key's first series and first cell, and then how many there are.
    starts: Vec<(usize, usize)>,
    /// These three have a number for each series.
    labels: Vec<u32>,
    lengths: Vec<u32>,
    first_periods: Vec<u32>,
    period_steps: Vec<u32>,
    counts: Vec<u64>,
    /// Empty unless they were asked for, and are stored.
    longest: Vec<u32>,
}

/// The cells of one key and label.
pub(crate) struct Series<'a> {
    pub label: u32,
    first_period: u32,
    period_steps: &'a [u32],
    counts: &'a [u64],
    longest: &'a [u32],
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
    /// For each cell, unless all are unknown.
    longest: Option<Packed>,
}

stratum_wire::message!(Stored {
    1 suffixes, 2 shared_lengths, 3 suffix_lengths, 4 series_counts, 5 first_labels, 6 label_steps,
    7 series_lengths, 8 first_periods, 9 period_steps, 10 counts, 11 longest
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

    /// They hold the labels of its cells.
    pub fn labels(&self) -> Range<u32> {
        let labels = || self.cells.items().iter().map(|cell| cell.label);
        labels().min().unwrap_or(0)..labels().max().map_or(0, |it| it + 1)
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
        let longest = || self.cells.items().iter().map(|cell| cell.longest);
        let is_any_known = longest().any(|it| it != Longest::UNKNOWN);
        stratum_wire::encode(&Stored {
            longest: is_any_known.then(|| Packed::new(longest().map(|it| it.0.into()))),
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
        Ok(Self {
            labels,
            keys: decode_keys(&stored)?,
            stored,
        })
    }

    /// The number and the tail of each key that a look-up wants. Their cells are those of whole windows.
    pub(crate) fn find<'a>(
        &'a self,
        lookup: &'a Lookup,
    ) -> impl Iterator<Item = (usize, &'a [u8])> {
        let (first, last) = (&lookup.heads.start()[..], &lookup.heads.end()[..]);
        (self.keys.partition_point(|key| key < first)..self.keys.len())
            .map(|number| (number as usize, self.keys.get(number)))
            .map(|(number, key)| (number, key.split_at(last.len().min(key.len()))))
            .take_while(move |(_, (head, _))| *head <= last)
            .map(|(number, (_, tail))| (number, tail))
    }

    pub(crate) fn unpack(&self) -> Result<Unpacked, Damage> {
        let short = || Damage::new("a block's columns differ in length");
        let stored = &self.stored;
        let mut all = Unpacked {
            starts: vec![(0, 0)],
            labels: Vec::new(),
            lengths: stored.series_lengths.unpack_narrow()?,
            first_periods: stored.first_periods.unpack_narrow()?,
            period_steps: stored.period_steps.unpack_narrow()?,
            counts: stored.counts.unpack()?,
            longest: Vec::new(),
        };
        let (label_steps, mut cells) = (stored.label_steps.unpack_narrow()?, 0);
        let (mut label_steps, mut lengths) = (&label_steps[..], &all.lengths[..]);
        let series_counts = stored.series_counts.unpack_narrow()?.into_iter();
        for (count, mut label) in series_counts.zip(stored.first_labels.unpack_narrow()?) {
            let others = count.checked_sub(1).ok_or_else(short)? as usize;
            let steps = label_steps.split_off(..others).ok_or_else(short)?;
            all.labels.push(label);
            all.labels.extend(steps.iter().map(|&step| {
                label = label.wrapping_add(step);
                label
            }));
            let own = lengths.split_off(..=others).ok_or_else(short)?;
            cells += own.iter().map(|&it| it as usize).sum::<usize>();
            all.starts.push((all.labels.len(), cells));
        }
        let series = all.labels.len();
        let is_whole = all.starts.len() == self.keys.len() as usize + 1
            && !all.lengths.contains(&0)
            && [all.lengths.len(), all.first_periods.len()] == [series; 2]
            && [all.counts.len(), all.period_steps.len() + series] == [cells; 2];
        let last_label = all.labels.iter().copied().max();
        let are_known = last_label.is_none_or(|it| it < self.labels.len());
        Damage::check(are_known, "a cell has an unknown label")?;
        is_whole.then_some(all).ok_or_else(short)
    }

    /// With each cell's longest span.
    pub(crate) fn unpack_all(&self) -> Result<Unpacked, Damage> {
        let mut all = self.unpack()?;
        if let Some(longest) = &self.stored.longest {
            all.longest = longest.unpack_narrow()?;
            let is_whole = all.longest.len() == all.counts.len();
            Damage::check(is_whole, "a block's columns differ in length")?;
        }
        Ok(all)
    }

    pub(super) fn into_rows(self) -> Result<Rows, Damage> {
        let unpacked = self.unpack_all()?;
        let (mut cells, mut lengths) = (Vec::with_capacity(unpacked.counts.len()), Vec::new());
        for key in 0..self.keys.len() as usize {
            let before = cells.len();
            for series in unpacked.series(key) {
                series.for_each_cell(|cell| cells.push(cell));
            }
            lengths.push((cells.len() - before) as u64);
        }
        Ok(Rows {
            keys: self.keys,
            cells: Arena::cut(cells, &lengths).expect("they were counted"),
        })
    }
}

impl Unpacked {
    /// Those of the key with this number.
    #[inline]
    pub fn series(&self, key: usize) -> impl Iterator<Item = Series<'_>> {
        let (first, mut end) = self.starts[key];
        (first..self.starts[key + 1].0).map(move |number| {
            let start = end;
            end += self.lengths[number] as usize;
            Series {
                label: self.labels[number],
                first_period: self.first_periods[number],
                period_steps: &self.period_steps[start - number..end - number - 1],
                counts: &self.counts[start..end],
                longest: self.longest.get(start..end).unwrap_or_default(),
            }
        })
    }
}

impl Series<'_> {
    /// Shows each period, by its number in the day, and its count.
    #[inline]
    pub fn visit(&self, mut visit: impl FnMut(u16, i64)) {
        let mut period = self.first_period as u16;
        visit(period, unzigzag(self.counts[0]));
        for (&step, &count) in self.period_steps.iter().zip(&self.counts[1..]) {
            period = period.wrapping_add(step as u16);
            visit(period, unzigzag(count));
        }
    }

    /// In the order of their periods.
    #[inline]
    pub fn for_each_cell(&self, mut visit: impl FnMut(Cell)) {
        let mut longest = self.longest.iter().map(|&it| Longest(it as u16));
        self.visit(|period, count| {
            visit(Cell {
                label: self.label,
                period,
                count,
                longest: longest.next().unwrap_or(Longest::UNKNOWN),
            })
        });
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

//! A run of keys with their cells, stored column by column.
//!
//! Each key is stored as the length that it shares with the one before, and the rest. Cells are in
//! order, so each of their fields is stored as its difference from the last, which is mostly 0 or 1.

use bytes::Bytes;
use stratum_format::derived::{Damage, Packed, compress, decode, decompress};

use super::{Cell, Row};
use crate::{DurationBucket, Lookup, interner::Arena, key};

/// Far above what is written, so that damaged bytes cannot ask for all the memory.
const TEXT_BYTES_MAX: usize = 64 << 20;

/// One decoded block of a summary.
#[derive(Default)]
pub struct Block {
    pub(crate) labels: Arena<u8>,
    pub(super) rows: Rows,
}

/// Keys in order, with what is under each. A key with very many cells comes several times.
#[derive(Default)]
pub(super) struct Rows {
    keys: Arena<u8>,
    stamps: Arena<u32>,
    cells: Arena<Cell>,
}

struct Stored {
    labels: Bytes,
    label_lengths: Packed,
    shared_lengths: Packed,
    suffixes: Bytes,
    suffix_lengths: Packed,
    stamps: Packed,
    stamp_counts: Packed,
    cell_counts: Packed,
    first_labels: Packed,
    second_labels: Packed,
    buckets: Packed,
    periods: Packed,
    counts: Packed,
}

stratum_wire::message!(Stored {
    1 labels, 2 label_lengths, 3 shared_lengths, 4 suffixes, 5 suffix_lengths, 6 stamps,
    7 stamp_counts, 8 cell_counts, 9 first_labels, 10 second_labels, 11 buckets, 12 periods,
    13 counts
});

impl Rows {
    pub fn push(&mut self, row: Row) {
        self.keys.push(row.key);
        self.stamps.push(row.stamps);
        self.cells.push(row.cells);
    }

    pub fn len(&self) -> u32 {
        self.keys.len()
    }

    pub fn get(&self, number: u32) -> Row<'_> {
        Row {
            key: self.keys.get(number),
            stamps: self.stamps.get(number),
            cells: self.cells.get(number),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        (0..self.len()).map(|number| self.get(number))
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.stamps.clear();
        self.cells.clear();
    }

    /// The block has only the labels that `used` lists, in order. `place` is where one is in that.
    pub fn encode(&self, labels: &Arena<u8>, used: &[u32], place: impl Fn(u32) -> u32) -> Vec<u8> {
        let (mut shared, mut suffixes, mut last) = (Vec::new(), Vec::new(), &[][..]);
        for key in self.keys.iter() {
            shared.push(shared_length(key, last));
            suffixes.extend(&key[shared[shared.len() - 1]..]);
            last = key;
        }
        let lengths =
            |lengths: &mut dyn Iterator<Item = usize>| Packed::new(lengths.map(|it| it as u64));
        let labels = Vec::from_iter(used.iter().map(|&label| labels.get(label)));
        let cells = || self.cells.items().iter();
        stratum_wire::encode(&Stored {
            labels: compress(&labels.concat()).into(),
            label_lengths: lengths(&mut labels.iter().map(|label| label.len())),
            suffixes: compress(&suffixes).into(),
            suffix_lengths: lengths(
                &mut self
                    .keys
                    .iter()
                    .zip(&shared)
                    .map(|(key, shared)| key.len() - shared),
            ),
            shared_lengths: lengths(&mut shared.iter().copied()),
            stamps: Packed::new(self.stamps.items().iter().map(|&stamp| stamp.into())),
            stamp_counts: lengths(&mut self.stamps.iter().map(<[_]>::len)),
            cell_counts: lengths(&mut self.cells.iter().map(<[_]>::len)),
            first_labels: pack_differences(cells().map(|cell| place(cell.labels[0]).into())),
            second_labels: pack_differences(
                cells().map(|cell| second_label(cell.labels.map(&place))),
            ),
            buckets: pack_differences(cells().map(|cell| cell.bucket.0.into())),
            periods: pack_differences(cells().map(|cell| cell.period.into())),
            counts: Packed::new(cells().map(|cell| zigzag(cell.count))),
        })
    }
}

impl Block {
    pub(super) fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        let stored: Stored = decode(bytes)?;
        let labels = decompress(&stored.labels, TEXT_BYTES_MAX as u64)?;
        let labels = cut(labels, &stored.label_lengths)?;
        let stamps = stored
            .stamps
            .unpack()?
            .into_iter()
            .map(|stamp| stamp as u32);
        let rows = Rows {
            keys: decode_keys(&stored)?,
            stamps: cut(stamps.collect(), &stored.stamp_counts)?,
            cells: cut(decode_cells(&stored, labels.len())?, &stored.cell_counts)?,
        };
        let is_whole = rows.stamps.len() == rows.len() && rows.cells.len() == rows.len();
        Damage::check(is_whole, "a block's columns differ in length")?;
        Ok(Self { labels, rows })
    }

    /// The tail, the stamps and the cells of each key that a look-up wants. The cells are those of
    /// whole windows.
    pub(crate) fn find<'a>(
        &'a self,
        lookup: &'a Lookup,
    ) -> impl Iterator<Item = (&'a [u8], Row<'a>)> {
        let split = |row: Row<'a>| key::split(row.key).map(|(head, tail)| (head, tail, row));
        (self.rows.iter().filter_map(split))
            .skip_while(|(head, ..)| **head < **lookup.heads.start())
            .take_while(|(head, ..)| **head <= **lookup.heads.end())
            .map(|(_, tail, row)| (tail, row))
    }
}

fn decode_keys(stored: &Stored) -> Result<Arena<u8>, Damage> {
    let suffixes = decompress(&stored.suffixes, TEXT_BYTES_MAX as u64)?;
    let suffixes = cut(suffixes, &stored.suffix_lengths)?;
    let (mut keys, mut key) = (Arena::default(), Vec::new());
    for (suffix, shared) in suffixes.iter().zip(stored.shared_lengths.unpack()?) {
        key.truncate(shared as usize);
        key.extend(suffix);
        keys.push(&key);
        let is_sound = key::split(&key).is_some() && keys.items().len() <= TEXT_BYTES_MAX;
        Damage::check(is_sound, "a key makes no sense")?;
    }
    Ok(keys)
}

fn decode_cells(stored: &Stored, label_count: u32) -> Result<Vec<Cell>, Damage> {
    let cell = |count| Cell {
        count: unzigzag(count),
        ..Cell::default()
    };
    let mut cells: Vec<_> = stored.counts.unpack()?.into_iter().map(cell).collect();
    fill(&mut cells, &stored.first_labels, |cell, it| {
        cell.labels = [it as u32; 2]
    })?;
    fill(&mut cells, &stored.second_labels, |cell, it| {
        cell.labels[1] = (it as u32).checked_sub(1).unwrap_or(cell.labels[0]);
    })?;
    fill(&mut cells, &stored.buckets, |cell, it| {
        cell.bucket = DurationBucket(it as u16)
    })?;
    fill(&mut cells, &stored.periods, |cell, it| {
        cell.period = it as u16
    })?;
    let are_known = cells
        .iter()
        .all(|cell| cell.labels[0].max(cell.labels[1]) < label_count);
    Damage::check(are_known, "a cell has a label that its block lacks")?;
    Ok(cells)
}

/// 0 if it is the same as the first, as a term's always is.
fn second_label([first, second]: [u32; 2]) -> i64 {
    if second == first {
        0
    } else {
        i64::from(second) + 1
    }
}

fn fill(
    cells: &mut [Cell],
    differences: &Packed,
    set: impl Fn(&mut Cell, i64),
) -> Result<(), Damage> {
    let (differences, mut value) = (differences.unpack()?, 0i64);
    Damage::check(
        differences.len() == cells.len(),
        "a block's columns differ in length",
    )?;
    for (cell, difference) in cells.iter_mut().zip(differences) {
        value = value.wrapping_add(unzigzag(difference));
        set(cell, value);
    }
    Ok(())
}

fn cut<T: Copy>(items: Vec<T>, lengths: &Packed) -> Result<Arena<T>, Damage> {
    Arena::cut(items, &lengths.unpack()?)
        .ok_or_else(|| Damage::new("a block's lengths do not add up"))
}

fn pack_differences(values: impl Iterator<Item = i64>) -> Packed {
    let mut last = 0;
    Packed::new(values.map(|value| zigzag(value - std::mem::replace(&mut last, value))))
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

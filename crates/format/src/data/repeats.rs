//! Finds the rows of a data file that another has too, and writes it again without them.
//!
//! A file's `repeats` have a value for each row: in the order in which the rows were given if the
//! file has ids, and otherwise in the file's own.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use stratum_model::{Entry, Lineage};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    describe, lineage,
    merge::schema_of,
    whole_file::WholeFile,
    writer::{FileWriter, Purpose},
};
use crate::{
    EncodedFile, Fixed, FormatError, Likeness, Row, Rows,
    rows::{Source, sorted},
};

/// Which rows of one file are like some row of others. A row
/// of those stands for one of this file. It holds about 70 bytes for each row that it follows, and nothing of the others.
pub struct EqualRows {
    rows: usize,
    likeness: Likeness,
    /// Of each row that it follows, with its place among the `repeats`, and in that order.
    hashes: Vec<(usize, u128)>,
    times_found: HashMap<u128, u64>,
}

impl EqualRows {
    /// With none found yet.
    pub fn of(entry: &Entry, whole: &Bytes) -> Result<Self, FormatError> {
        Self::of_share(entry, whole, Likeness::Record, 0, 1)
    }

    /// Follows only one of so many `shares` of the rows, to bound its memory. Equal rows are in the same.
    pub fn of_share(
        entry: &Entry,
        whole: &Bytes,
        likeness: Likeness,
        share: u64,
        shares: u64,
    ) -> Result<Self, FormatError> {
        let (mut positions, mut hashes) = (positions(entry, whole)?, Vec::new());
        for_each_hash(
            (entry, whole),
            |_| true,
            likeness,
            |hash| {
                let position = positions.next().filter(|_| hash as u64 % shares == share);
                hashes.extend(position.map(|it| (it, hash)));
            },
        )?;
        hashes.sort_unstable();
        let mut times_found = HashMap::new();
        for (_, hash) in &hashes {
            times_found.insert(*hash, 0);
        }
        Ok(Self {
            rows: entry.rows as usize,
            likeness,
            hashes,
            times_found,
        })
    }

    /// Looks for them in another file, within the times and services of its `entry`, which may have been narrowed.
    pub fn find_in(&mut self, entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
        let likeness = self.likeness;
        for_each_hash((entry, whole), is_within(entry), likeness, |hash| {
            self.count(hash)
        })
    }

    /// The same, in one that has been read before, for the same likeness.
    pub fn find_among(&mut self, other: &RowHashes) {
        other.0.iter().for_each(|hash| self.count(*hash));
    }

    fn count(&mut self, hash: u128) {
        self.times_found.entry(hash).and_modify(|it| *it += 1);
    }

    /// Those that were found.
    pub fn repeats(mut self) -> Vec<bool> {
        let mut repeats = vec![false; self.rows];
        for (position, hash) in self.hashes {
            let left = self.times_found.entry(hash).or_default();
            if let Some(is_repeat) = repeats.get_mut(position) {
                *is_repeat = std::mem::replace(left, left.saturating_sub(1)) > 0;
            }
        }
        repeats
    }
}

/// What [`EqualRows`] needs of another file: 16 bytes for each row.
pub struct RowHashes(Vec<u128>);

impl RowHashes {
    pub fn of(entry: &Entry, whole: &Bytes, likeness: Likeness) -> Result<Self, FormatError> {
        let mut hashes = Vec::new();
        for_each_hash((entry, whole), is_within(entry), likeness, |hash| {
            hashes.push(hash)
        })?;
        hashes.shrink_to_fit();
        Ok(Self(hashes))
    }
}

/// A file again, as if merged, less the rows that are `repeats`. Those must leave some. It decodes one
/// row group at a time. Some rows get other `bodies`, by their places among the `repeats`.
pub fn without_repeats(
    entry: &Arc<Entry>,
    whole: &Bytes,
    repeats: &[bool],
    bodies: &HashMap<usize, String>,
) -> Result<EncodedFile, FormatError> {
    let writer = write_rest(entry, whole, repeats, bodies, drop)?;
    let lineage = Lineage::of_merge([entry]);
    writer.finish(&lineage::seal(&lineage, 0, std::iter::empty())?)
}

/// The same of a flushed file, as a flush with this `lineage`, whose ids are those of the rows that are left.
pub fn flush_without_repeats(
    entry: &Entry,
    whole: &Bytes,
    repeats: &[bool],
    bodies: &HashMap<usize, String>,
    lineage: &Lineage,
) -> Result<EncodedFile, FormatError> {
    let kept = Vec::from_iter((0..repeats.len()).filter(|&at| !repeats[at]));
    let mut positions = Vec::new();
    let note = |given| positions.push(kept.partition_point(|&it| it < given) as u32);
    let writer = write_rest(entry, whole, repeats, bodies, note)?;
    writer.finish(&lineage::seal(
        lineage,
        kept.len() as u64,
        positions.into_iter(),
    )?)
}

/// `note` is told the place among the `repeats` of each row that is written, in order.
fn write_rest(
    entry: &Entry,
    whole: &Bytes,
    repeats: &[bool],
    bodies: &HashMap<usize, String>,
    mut note: impl FnMut(usize),
) -> Result<FileWriter, FormatError> {
    let mut positions = positions(entry, whole)?;
    let file = WholeFile::open(entry, whole)?;
    let schema = schema_of(entry.signal, std::slice::from_ref(&file), None)?;
    let mut writer = FileWriter::new(schema.clone(), Purpose::Flush);
    for group in 0..file.footer.groups().len() {
        let rows = file.whole_rows(group)?;
        let mut given = Vec::from_iter(positions.by_ref().take(rows.len()));
        let is_kept = |at: &usize| repeats.get(*at) != Some(&true);
        let kept: Vec<_> = given.iter().map(is_kept).collect();
        given.retain(is_kept);
        if !kept.contains(&true) {
            continue;
        }
        let body = |(row, given)| Some((row, Fixed::Body, bodies.get(given)?.clone()));
        let rows = (rows.select(&kept)).with_texts(given.iter().enumerate().filter_map(body));
        let source = Source::new(rows, |map, key| schema.layout.slot(map, key));
        let places = sorted(&[(source.table(), 0..source.table().len())]);
        places.iter().for_each(|it| note(given[it.row as usize]));
        let mut rest = &places[..];
        while !rest.is_empty() {
            rest = writer.append(&[&source], rest)?;
        }
        // A merge may have copied the next group, which is then out of order with this one.
        writer.close_group()?;
    }
    Ok(writer)
}

/// Visits each row of a file, in its order.
pub fn visit_rows(
    entry: &Entry,
    whole: &Bytes,
    mut visit: impl FnMut(Row),
) -> Result<(), FormatError> {
    let file = WholeFile::open(entry, whole)?;
    for group in 0..file.footer.groups().len() {
        file.whole_rows(group)?.iter().for_each(&mut visit);
    }
    Ok(())
}

/// All the rows of a flushed file, and for each its place in the order in which they were given to it.
pub fn given_rows(entry: &Entry, whole: &Bytes) -> Result<(Vec<Rows>, Vec<usize>), FormatError> {
    let file = WholeFile::open(entry, whole)?;
    let groups = (0..file.footer.groups().len()).map(|it| file.whole_rows(it));
    let places = positions(entry, whole)?.take(entry.rows as usize);
    Ok((groups.collect::<Result<_, _>>()?, places.collect()))
}

/// For each row of the file, its place among the `repeats`.
fn positions(
    entry: &Entry,
    whole: &Bytes,
) -> Result<impl Iterator<Item = usize> + use<>, FormatError> {
    let given = describe(&entry.object, whole)?.positions;
    Ok((0..).map(move |row| given.get(row).map_or(row, |it| *it as usize)))
}

fn is_within(entry: &Entry) -> impl Fn(Row) -> bool {
    let times = entry.times.hull();
    move |row| times.contains(row.time()) && entry.services.contains(row.service())
}

fn for_each_hash(
    (entry, whole): (&Entry, &Bytes),
    is_wanted: impl Fn(Row) -> bool,
    likeness: Likeness,
    mut visit: impl FnMut(u128),
) -> Result<(), FormatError> {
    let mut bytes = Vec::new();
    visit_rows(entry, whole, |row| {
        if is_wanted(row) {
            bytes.clear();
            row.write(likeness, &mut bytes);
            visit(xxh3_128(&bytes));
        }
    })
}

//! Makes data files by merging other files.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{array::AsArray, datatypes::TimestampNanosecondType};
use bytes::Bytes;
use stratum_model::{DAY, Entry, Lineage, Nanos, TimeRange};

use super::{
    Footer, GroupReader,
    cover::Cover,
    key_counts::KeyCounts,
    layout::Layout,
    lineage,
    schema::Schema,
    writer::{FileWriter, Purpose},
};
use crate::{
    AttributeMap, Column, EncodedFile, Fixed, FormatError, Rows, Severities, Severity,
    encoded::verified,
    names::first_where,
    rows::{RowRef, SortKey, Source, sorted},
};

pub struct MergeOptions<'a> {
    /// Older rows have expired, and are left out.
    pub keep_since: Nanos,
    /// The window that holds a time. No output has rows of two windows. None may cross a UTC day
    /// but [`Self::LEFT_UNCOVERED`].
    pub window_of: &'a dyn Fn(Nanos) -> TimeRange,
    /// A file ends with the row group that passes this, and the window goes on in another.
    pub file_bytes_max: u64,
    /// The number of the range that a service lies in, within a window. No output has two ranges.
    pub range_of: &'a dyn Fn(TimeRange, &str) -> usize,
    /// For a first merge: which rows it takes, by service and severity. `None` for all.
    pub takes: Option<Selection<'a>>,
}

type Selection<'a> = &'a dyn Fn(&str, Severity) -> bool;

impl MergeOptions<'_> {
    /// Keeps every row, in one file for each day.
    pub const BY_DAY: Self = Self {
        keep_since: Nanos::MIN,
        window_of: &|time| TimeRange::window(time, DAY),
        file_bytes_max: u64::MAX,
        range_of: &|_, _| 0,
        takes: None,
    };
    /// The window of rows that a first merge leaves for a later one. Their file is like a flushed one.
    pub const LEFT_UNCOVERED: TimeRange = TimeRange::ALL;
}

/// Merges whole files of one signal, holding one row group of each in memory at a time.
///
/// Either all the inputs are covered, or none is. If none is, the outputs include the indexes and
/// rollups that cover them.
pub fn merge_files(
    inputs: &[(Arc<Entry>, Bytes)],
    options: &MergeOptions,
) -> Result<Vec<EncodedFile>, FormatError> {
    let Some((first, _)) = inputs.first() else {
        return Ok(Vec::new());
    };
    let files = inputs
        .iter()
        .map(|(entry, bytes)| WholeFile::open(entry, bytes))
        .collect::<Result<Vec<_>, _>>()?;
    let mut counts = KeyCounts::default();
    for file in &files {
        for map in AttributeMap::ALL {
            for (key, count) in &file.footer.contents.keys(map).counts {
                counts.add(map, key, *count);
            }
        }
    }
    let schema = Schema::new(first.signal, Fixed::of(first.signal), &counts)?;
    let layout = &schema.layout;
    let lineage = Lineage::of_merge(inputs.iter().map(|(entry, _)| entry));

    let cover = (!first.covered).then(Cover::whole);
    let mut outputs = Outputs {
        schema: &schema,
        lineage: lineage::seal(&lineage, std::iter::empty()),
        options,
        cover,
        open: BTreeMap::new(),
        finished: Vec::new(),
    };
    let mut cursors = Vec::new();
    for file in &files {
        cursors.extend(Cursor::at(file, 0, layout)?);
    }
    // Whatever is still unread sorts after the end of some cursor's row group, so all up to the
    // earliest end is final.
    while let Some(bound) = cursors.iter().map(Cursor::last_key).min() {
        let ready: Vec<_> = cursors
            .iter()
            .map(|cursor| (cursor.source.table(), cursor.row..cursor.end(bound)))
            .collect();
        let ends: Vec<_> = ready.iter().map(|(_, rows)| rows.end).collect();
        outputs.append(
            &cursors
                .iter()
                .map(|cursor| &cursor.source)
                .collect::<Vec<_>>(),
            sorted(&ready),
        )?;
        for (cursor, end) in std::mem::take(&mut cursors).into_iter().zip(ends) {
            cursors.extend(cursor.advance(end, layout)?);
        }
    }
    outputs.finish()
}

/// Shows each row group of a whole file to `visit`.
pub fn visit_file(
    entry: &Entry,
    bytes: &Bytes,
    mut visit: impl FnMut(&Rows),
) -> Result<(), FormatError> {
    let file = WholeFile::open(entry, bytes)?;
    (0..file.footer.groups().len()).try_for_each(|group| file.rows(group).map(|rows| visit(&rows)))
}

/// The times of about `count` rows, spread evenly over whole files.
pub fn sample_times(inputs: &[(Arc<Entry>, Bytes)], count: u64) -> Result<Vec<Nanos>, FormatError> {
    let stride = inputs
        .iter()
        .map(|(entry, _)| entry.rows)
        .sum::<u64>()
        .div_ceil(count)
        .max(1) as usize;
    let (time, mut sample) = (Column::Fixed(Fixed::Time), Vec::new());
    for (entry, bytes) in inputs {
        let file = WholeFile::open(entry, bytes)?;
        for group in 0..file.footer.groups().len() {
            let times = file
                .reader(group, std::slice::from_ref(&time))?
                .read(&time)?;
            // From the middle of the stride: a group tends to start with a late row.
            let times = times.as_primitive::<TimestampNanosecondType>().values();
            sample.extend(
                times
                    .iter()
                    .skip(stride.min(times.len()) / 2)
                    .step_by(stride),
            );
        }
    }
    Ok(sample)
}

/// How many rows each service has in whole files. Only their footers are decoded.
pub fn rows_by_service(
    inputs: &[(Arc<Entry>, Bytes)],
) -> Result<BTreeMap<String, u64>, FormatError> {
    let mut rows = BTreeMap::<String, u64>::new();
    for (entry, bytes) in inputs {
        let file = WholeFile::open(entry, bytes)?;
        for (_, segment) in file.footer.segments(Severities::of(entry.signal)) {
            *rows.entry(segment.service.to_owned()).or_default() += segment.rows.len() as u64;
        }
    }
    Ok(rows)
}

/// A data file that is wholly in memory.
pub(super) struct WholeFile<'a> {
    pub footer: Arc<Footer>,
    bytes: &'a Bytes,
}

impl<'a> WholeFile<'a> {
    pub fn open(entry: &Entry, bytes: &'a Bytes) -> Result<Self, FormatError> {
        let footer = verified(&entry.object, bytes, entry.footer)?;
        Ok(Self {
            footer: Footer::decode_for_merging(entry, &footer)?.into(),
            bytes,
        })
    }

    pub fn rows(&self, group: usize) -> Result<Rows, FormatError> {
        self.reader(group, &Footer::all_columns(self.footer.signal()))?
            .read_rows()
    }

    fn reader(&self, group: usize, columns: &[Column]) -> Result<GroupReader, FormatError> {
        let fetch = |extent| Ok((extent, verified(self.footer.object(), self.bytes, extent)?));
        let fetched: Result<Vec<_>, FormatError> = self
            .footer
            .extents(group, columns)
            .into_iter()
            .map(fetch)
            .collect();
        let mut reader = GroupReader::new(self.footer.clone(), group);
        reader.supply(fetched?);
        Ok(reader)
    }
}

/// The next unmerged row of an input.
struct Cursor<'a> {
    file: &'a WholeFile<'a>,
    group: usize,
    source: Source,
    row: usize,
}

impl<'a> Cursor<'a> {
    fn at(file: &'a WholeFile, group: usize, layout: &Layout) -> Result<Option<Self>, FormatError> {
        if group == file.footer.groups().len() {
            return Ok(None);
        }
        let rows = file.rows(group)?;
        Ok(Some(Self {
            file,
            group,
            source: Source::new(rows, |attribute_map, key| layout.slot(attribute_map, key)),
            row: 0,
        }))
    }

    fn last_key(&self) -> SortKey<'_> {
        SortKey::of(self.source.table(), self.source.table().len() - 1)
    }

    /// The first row that sorts after `bound`.
    fn end(&self, bound: SortKey) -> usize {
        let table = self.source.table();
        if self.last_key() <= bound {
            return table.len();
        }
        first_where(self.row..table.len(), |row| SortKey::of(table, row) > bound)
    }

    fn advance(self, row: usize, layout: &Layout) -> Result<Option<Self>, FormatError> {
        if row < self.source.table().len() {
            return Ok(Some(Self { row, ..self }));
        }
        Self::at(self.file, self.group + 1, layout)
    }
}

/// The files being written, one for each window that has rows so far.
struct Outputs<'a> {
    schema: &'a Schema,
    lineage: Vec<u8>,
    options: &'a MergeOptions<'a>,
    cover: Option<Cover>,
    /// Each with its range of services.
    open: BTreeMap<TimeRange, (usize, FileWriter)>,
    finished: Vec<EncodedFile>,
}

impl Outputs<'_> {
    fn append(&mut self, sources: &[&Source], mut places: Vec<RowRef>) -> Result<(), FormatError> {
        places.retain(|place| place.time >= self.options.keep_since);
        if let Some(takes) = self.options.takes {
            places.retain(|place| {
                let (table, row) = (sources[place.source as usize].table(), place.row as usize);
                takes(table.service_at(row), table.severity_at(row))
            });
        }
        let mut by_window: BTreeMap<TimeRange, Vec<RowRef>> = BTreeMap::new();
        let mut rest = &places[..];
        while let Some(first) = rest.first() {
            let window = (self.options.window_of)(first.time);
            let alike = window.intersection(TimeRange::window(first.time, DAY));
            let run = 1 + rest[1..]
                .iter()
                .take_while(|place| alike.contains(place.time))
                .count();
            by_window
                .entry(window)
                .or_default()
                .extend_from_slice(&rest[..run]);
            rest = &rest[run..];
        }
        by_window
            .into_iter()
            .try_for_each(|(window, places)| self.append_to(window, sources, &places))
    }

    fn append_to(
        &mut self,
        window: TimeRange,
        sources: &[&Source],
        mut places: &[RowRef],
    ) -> Result<(), FormatError> {
        let purpose = match &mut self.cover {
            Some(_) if window == MergeOptions::LEFT_UNCOVERED => Purpose::Flush,
            Some(cover) => {
                cover.add(sources, places);
                Purpose::Merge
            }
            None => Purpose::Merge,
        };
        let range_of = |place: &RowRef| {
            let table = sources[place.source as usize].table();
            (self.options.range_of)(window, table.service_at(place.row as usize))
        };
        while let Some(range) = places.first().map(range_of) {
            let (open_range, writer) = self
                .open
                .entry(window)
                .or_insert_with(|| (range, FileWriter::new(self.schema.clone(), purpose)));
            if *open_range == range {
                let in_range = places.partition_point(|place| range_of(place) == range);
                let left = writer.append(sources, &places[..in_range])?.len();
                places = &places[in_range - left..];
            }
            if *open_range != range || writer.bytes_written() >= self.options.file_bytes_max {
                let (_, writer) = self.open.remove(&window).expect("it is open");
                self.finished.push(writer.finish(&self.lineage)?);
            }
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Vec<EncodedFile>, FormatError> {
        for (_, writer) in self.open.into_values() {
            self.finished.push(writer.finish(&self.lineage)?);
        }
        let derived = self.cover.map(|cover| {
            let times = self.finished.iter().map(|file| &file.times);
            cover.finish(self.schema.layout.signal, times)
        });
        self.finished.extend(derived.into_iter().flatten());
        Ok(self.finished)
    }
}

//! Makes data files by merging other files.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::{array::AsArray, datatypes::TimestampNanosecondType};
use bytes::Bytes;
use stratum_model::{DAY, Entry, Lineage, Nanos, ServiceRange, Signal, TimeRange};

use super::{
    copy::CopiedGroup,
    cover::Cover,
    key_counts::KeyCounts,
    lineage,
    merge_order::{self, Next},
    removal::{Keys, LeftOut, keys_kept},
    schema::Schema,
    whole_file::WholeFile,
    writer::{FileWriter, Purpose},
};
use crate::{
    AttributeMap, Column, EncodedFile, Fixed, FormatError, Rows, Severities, Severity,
    encoded::verified,
    rows::{RowRef, Source},
};

pub struct MergeOptions<'a> {
    /// Older rows have expired, and are left out.
    pub keep_since: Nanos,
    /// The window that holds a time. No output has rows of two windows. None may cross a UTC day
    /// but [`Self::LEFT_UNCOVERED`].
    pub window_of: &'a dyn Fn(Nanos) -> TimeRange,
    /// A file ends with the row group that passes this, and the window goes on in another. Compaction
    /// must not set it: a recovery relies on equal rows of one merge being in one output.
    pub file_bytes_max: u64,
    /// A row group ends when its rows have so many bytes, unless it would end sooner anyway.
    pub group_bytes_max: usize,
    /// The number of the range that a service lies in, within a window. No output has two ranges.
    pub range_of: &'a dyn Fn(TimeRange, &str) -> usize,
    /// For a first merge: which rows it takes, by service and severity. `None` for all.
    pub takes: Option<Selection<'a>>,
    /// With `takes`: not 0, and the same only for selections that take the same rows.
    pub class: u64,
    /// For [`without_rows`](super::without_rows).
    pub left_out: Option<&'a LeftOut<'a>>,
}

type Selection<'a> = &'a dyn Fn(&str, Severity) -> bool;

impl MergeOptions<'_> {
    /// Keeps every row, in one file for each day.
    pub const BY_DAY: Self = Self {
        keep_since: Nanos::MIN,
        window_of: &|time| TimeRange::window(time, DAY),
        file_bytes_max: u64::MAX,
        group_bytes_max: usize::MAX,
        range_of: &|_, _| 0,
        takes: None,
        class: 0,
        left_out: None,
    };
    /// The window of rows that a first merge leaves for a later one. Their file is like a flushed one.
    pub const LEFT_UNCOVERED: TimeRange = TimeRange::ALL;
}

/// Twice what a merged file's inputs and ancestors take.
const MERGED_LINEAGE_BYTES_MAX: u32 = 64 << 10;
/// A first merge of so many rows is of a busy stream, whose newest rows lie in many row groups.
const BUSY_ROWS_MIN: u64 = 100_000;

/// Merges whole files of one signal, holding about one row group of each in memory at a time. Full
/// row groups are copied as they are, where that keeps the file nearly in order.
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
    let keys = options.left_out.map(|it| keys_kept(&files, it));
    let schema = schema_of(first.signal, &files, keys.transpose()?.flatten())?;
    let parents = std::iter::zip(inputs, &files).map(|((entry, bytes), file)| {
        // A flushed file has no ancestors, and its ids may be large. But a recovery lists merged files as such too.
        if entry.merges == 0 && file.footer.contents.lineage.length > MERGED_LINEAGE_BYTES_MAX {
            return Ok(Lineage::default());
        }
        let sealed = verified(&entry.object, bytes, file.footer.contents.lineage)?;
        lineage::lineage_in(entry, &sealed)
    });
    // No row depends on them, so a damaged one must not stop the merge.
    let parents = Vec::from_iter(parents.map(Result::unwrap_or_default));
    let mut lineage =
        Lineage::of_merge(inputs.iter().map(|(entry, _)| entry)).with_ancestors(&parents);
    drop(parents);
    lineage.input_rows -= options.left_out.map_or(0, |it| it.rows);
    if options.takes.is_some() {
        (lineage.class, lineage.ancestors) = (options.class, Vec::new());
    }

    let cover = (!first.covered).then(Cover::whole);
    let mut outputs = Outputs {
        schema: &schema,
        lineage,
        options,
        cover,
        is_large: inputs.iter().map(|it| it.0.rows).sum::<u64>() >= BUSY_ROWS_MIN,
        open: BTreeMap::new(),
        divided: BTreeSet::new(),
        finished: Vec::new(),
    };
    // Rows that are to be indexed have to be decoded.
    let may_copy = |times: TimeRange| {
        first.covered
            && options.takes.is_none()
            && options.left_out.is_none_or(|it| it.spares(times))
            && times.min >= options.keep_since
            && (options.window_of)(times.min).covers(times)
    };
    merge_order::for_each(&files, &schema, may_copy, |next| match next {
        Next::Rows(sources, places) => outputs.append(sources, places),
        Next::Group(copied) => outputs.append_copy(copied),
    })?;
    outputs.finish()
}

/// For a file of the rows of `files`, which may be known to have `only` some of their keys.
pub(super) fn schema_of(
    signal: Signal,
    files: &[WholeFile],
    only: Option<Keys>,
) -> Result<Schema, FormatError> {
    let mut counts = KeyCounts::default();
    for file in files {
        counts.nested.extend(&file.footer.contents.nested_keys);
        for map in AttributeMap::ALL {
            for (key, count) in file.footer.contents.keys(map).counts() {
                if only
                    .as_ref()
                    .is_none_or(|it| it[map as usize].contains(key))
                {
                    counts.add(map, key, count);
                }
            }
        }
    }
    Ok(Schema::new(signal, Fixed::of(signal), &counts)?)
}

/// Shows each row group of a whole file to `visit`, if it has a service that is taken. Of the fixed
/// columns it has only `columns`, which must include the time and the service.
pub fn visit_file(
    entry: &Entry,
    bytes: &Bytes,
    columns: &[Fixed],
    takes_service: impl Fn(&str) -> bool,
    mut visit: impl FnMut(&Rows),
) -> Result<(), FormatError> {
    let file = WholeFile::open(entry, bytes)?;
    let segments = file.footer.segments(Severities::of(entry.signal));
    let taken = segments.filter(|(_, segment)| takes_service(segment.service));
    for group in BTreeSet::from_iter(taken.map(|(group, _)| group)) {
        visit(&file.rows(group, columns)?);
    }
    Ok(())
}

/// As [`visit_file`], for several files. Row groups come in the order of the first service that is taken of each,
/// which `visit` is told. So it has then seen every row of the services before that one.
pub fn visit_by_service(
    inputs: &[(Arc<Entry>, Bytes)],
    columns: &[Fixed],
    takes_service: impl Fn(&str) -> bool,
    mut visit: impl FnMut(&str, &Rows),
) -> Result<(), FormatError> {
    let files = inputs
        .iter()
        .map(|(entry, bytes)| WholeFile::open(entry, bytes));
    let (files, mut groups) = (files.collect::<Result<Vec<_>, _>>()?, Vec::new());
    for (number, file) in files.iter().enumerate() {
        let segments = file.footer.segments(Severities::of(file.footer.signal()));
        let taken = segments.filter(|(_, segment)| takes_service(segment.service));
        groups.extend(taken.map(|(group, segment)| (segment.service, number, group)));
    }
    groups.dedup_by_key(|it| (it.1, it.2));
    groups.sort_unstable();
    for (service, file, group) in groups {
        visit(service, &files[file].rows(group, columns)?);
    }
    Ok(())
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
            stratum_memory::job::checkpoint();
            *rows.entry(segment.service.to_owned()).or_default() += segment.rows.len() as u64;
        }
    }
    Ok(rows)
}

/// The files being written, one for each window that has rows so far.
struct Outputs<'a> {
    schema: &'a Schema,
    lineage: Lineage,
    options: &'a MergeOptions<'a>,
    cover: Option<Cover>,
    is_large: bool,
    /// Each with its range of services.
    open: BTreeMap<TimeRange, (usize, FileWriter)>,
    /// The windows that have several files.
    divided: BTreeSet<TimeRange>,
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
        if let Some(LeftOut { removal, .. }) = self.options.left_out {
            places.retain(|it| {
                !removal.removes(sources[it.source as usize].table().row(it.row as usize))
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
                if self.is_large {
                    Purpose::FirstMerge
                } else {
                    Purpose::Merge
                }
            }
            None => Purpose::Merge,
        };
        let options = self.options;
        let range_of = |place: &RowRef| {
            let table = sources[place.source as usize].table();
            (options.range_of)(window, table.service_at(place.row as usize))
        };
        while let Some(range) = places.first().map(range_of) {
            let in_range = places.partition_point(|place| range_of(place) == range);
            let append = |writer: &mut FileWriter| writer.append(sources, &places[..in_range]);
            let left = self.write(window, range, purpose, append)?.len();
            places = &places[in_range - left..];
        }
        Ok(())
    }

    fn append_copy(&mut self, copied: CopiedGroup) -> Result<(), FormatError> {
        let only = copied.footer.first_segment(copied.number);
        let window = (self.options.window_of)(only.times.min);
        let range = (self.options.range_of)(window, only.service);
        self.write(window, range, Purpose::Merge, |writer| {
            writer.append_copy(copied)
        })
    }

    /// Into the window's file for a range of services. Ranges come in order.
    fn write<T>(
        &mut self,
        window: TimeRange,
        range: usize,
        purpose: Purpose,
        append: impl FnOnce(&mut FileWriter) -> Result<T, FormatError>,
    ) -> Result<T, FormatError> {
        if self.open.get(&window).is_some_and(|open| open.0 != range) {
            self.end_file(window)?;
        }
        let new = || {
            let writer = FileWriter::new(self.schema.clone(), purpose);
            (
                range,
                writer.with_groups_up_to(self.options.group_bytes_max),
            )
        };
        let (_, writer) = self.open.entry(window).or_insert_with(new);
        let appended = append(writer)?;
        if writer.bytes_written() >= self.options.file_bytes_max {
            self.end_file(window)?;
        }
        Ok(appended)
    }

    fn end_file(&mut self, window: TimeRange) -> Result<(), FormatError> {
        let (_, writer) = self.open.remove(&window).expect("it is open");
        self.divided.insert(window);
        self.seal(window, writer)
    }

    fn seal(&mut self, window: TimeRange, writer: FileWriter) -> Result<(), FormatError> {
        let is_divided = self.divided.contains(&window);
        let services = writer
            .services()
            .filter(|_| is_divided && self.options.file_bytes_max == u64::MAX);
        let services = services.and_then(|[min, max]| ServiceRange::exact(min, max));
        let has_all = window != MergeOptions::LEFT_UNCOVERED && (!is_divided || services.is_some());
        let kept = window.intersection(TimeRange::since(self.options.keep_since));
        let lineage = (self.lineage).of_output(window, has_all.then_some(kept), services);
        let sealed = lineage::seal(&lineage, 0, std::iter::empty())?;
        self.finished.push(writer.finish(&sealed)?);
        Ok(())
    }

    fn finish(mut self) -> Result<Vec<EncodedFile>, FormatError> {
        for (window, (_, writer)) in std::mem::take(&mut self.open) {
            self.seal(window, writer)?;
        }
        let derived = self.cover.map(|cover| {
            let times = self.finished.iter().map(|file| &file.times);
            cover.finish(self.schema.layout.signal, times)
        });
        self.finished.extend(derived.into_iter().flatten());
        Ok(self.finished)
    }
}

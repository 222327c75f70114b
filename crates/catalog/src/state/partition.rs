//! Data files in groups of about an hour, so that planning costs what it reads and not what is stored.
//!
//! A month has a million files, and a few thousand partitions. A query rules most of those out by
//! their stage and times, takes totals from the rest, and lists the files of a few, perhaps of one
//! service only. They are to the file index what manifests are to an Iceberg table, but are not stored:
//! one is built when it is first asked for, and serves every snapshot until one of its files changes.

use std::sync::{Arc, OnceLock};

use stratum_model::{Entry, NestedKeys, TimeRange};

/// Data files that start in one period, are about equally wide, and are all at one stage.
pub struct Partition {
    /// Holds the times of all its files.
    pub times: TimeRange,
    pub rows: u64,
    /// As each of its files is.
    pub covered: bool,
    pub summarized: bool,
    /// Those of any of its files.
    pub(super) nested_keys: NestedKeys,
    files: Box<[Arc<Entry>]>,
    by_service: OnceLock<Box<[Interval]>>,
}

/// A file, in the order of first services. Both fields are places among the partition's files.
struct Interval {
    file: u32,
    /// The one with the last service, among this file and those before it.
    furthest: u32,
}

impl Partition {
    /// There must be at least one file.
    pub(super) fn of(files: Box<[Arc<Entry>]>) -> Self {
        let (mut times, mut rows, mut nested_keys) = (TimeRange::EMPTY, 0, NestedKeys::NONE);
        for file in &files {
            times = times.hull(file.times.hull());
            rows += file.rows;
            nested_keys.extend(&file.nested_keys);
        }
        Self {
            times,
            rows,
            covered: files[0].covered,
            summarized: files[0].summarized,
            nested_keys,
            files,
            by_service: OnceLock::new(),
        }
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    /// Those that overlap `times`.
    pub fn files_in(&self, times: TimeRange) -> impl Iterator<Item = &Arc<Entry>> {
        (self.files.iter()).filter(move |file| file.times.overlaps(times))
    }

    /// Those that may have rows of `service`, in no particular order.
    pub fn files_of<'a>(&'a self, service: &'a str) -> impl Iterator<Item = &'a Arc<Entry>> {
        let services = |place: u32| &self.files[place as usize].services;
        let intervals = self.by_service.get_or_init(|| self.intervals());
        let started = intervals.partition_point(|it| services(it.file).bounds()[0] <= service);
        (intervals[..started].iter().rev())
            .take_while(move |it| services(it.furthest).may_reach(service))
            .filter(move |it| services(it.file).may_reach(service))
            .map(|it| &self.files[it.file as usize])
    }

    fn intervals(&self) -> Box<[Interval]> {
        let services = |place: u32| &self.files[place as usize].services;
        let mut places = Vec::from_iter(0..self.files.len() as u32);
        places.sort_by_cached_key(|&it| services(it).bounds()[0]);
        let mut furthest = places[0];
        let interval = |file| {
            if services(file).ends_after(services(furthest)) {
                furthest = file;
            }
            Interval { file, furthest }
        };
        places.into_iter().map(interval).collect()
    }
}

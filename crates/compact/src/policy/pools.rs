//! Sorts a day's merged files into pools, whose files may merge without the result overlapping many
//! more queries.
//!
//! A day is divided into ever shorter windows until one holds no more than a file's worth. A file
//! goes to the window that holds its middle, so it need not be cut at the edges. Late rows make
//! files that are too wide for any window, or too small to be worth rewriting one for. Those are
//! sorted again among themselves, and being thin get long windows.
//!
//! A dense hour takes no file that reaches far out of it. Those of late rows would keep it from settling
//! for as long as they come, and then make all its files as wide as themselves. They are pooled by the
//! turn of the hour that they lie across.

use std::collections::BTreeMap;

use stratum_model::{DAY, HOUR, MINUTE, Nanos};

use super::{
    job::{Files, bytes},
    limits::Limits,
};

/// Each divides the one before. Dense data is divided no further in time, but by service.
const WINDOWS: [Nanos; 5] = [DAY, 12 * HOUR, 6 * HOUR, 3 * HOUR, HOUR];
/// A window's smallest file is a stray if it is this many times smaller than the next.
const STRAY_RATIO: u64 = 16;
/// How far a file may reach out of a dense hour.
const OVERHANG_MAX: Nanos = MINUTE;

/// Every pool with something to merge.
pub(super) fn of_day(files: Files, limits: Limits) -> Vec<Files> {
    let mut sorter = Sorter {
        limits,
        pools: Vec::new(),
        strays: Some(Vec::new()),
        across_hours: BTreeMap::new(),
    };
    sorter.divide(files, &WINDOWS);
    let strays = sorter.strays.take().unwrap_or_default();
    sorter.divide(strays, &WINDOWS);
    for files in std::mem::take(&mut sorter.across_hours).into_values() {
        sorter.add_pool(files, false);
    }
    sorter.pools
}

struct Sorter<'a> {
    limits: Limits,
    pools: Vec<Files<'a>>,
    /// `None` while the strays themselves are being sorted.
    strays: Option<Files<'a>>,
    /// By the number of the hour that begins within them.
    across_hours: BTreeMap<Nanos, Files<'a>>,
}

impl<'a> Sorter<'a> {
    /// Sorts the files of one window, whose length is the first of `windows`.
    fn divide(&mut self, files: Files<'a>, windows: &[Nanos]) {
        if files.len() < 2 || self.fit_in_one(&files) {
            return self.add_pool(files, windows[0] < DAY);
        }
        if windows.len() == 1 {
            return self.add_dense_hour(files);
        }
        let length = windows[1];
        let (mut wide, mut parts) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for file in files {
            let hull = file.times.hull();
            let span = hull.max.saturating_sub(hull.min);
            if span > length + length / 2 {
                wide.push(file);
            } else {
                parts
                    .entry((hull.min + span / 2).div_euclid(length))
                    .or_default()
                    .push(file);
            }
        }
        let are_few = self.fit_in_one(&wide);
        match &mut self.strays {
            Some(strays) if are_few => strays.extend(wide),
            _ => self.add_pool(wide, false),
        }
        for part in parts.into_values() {
            self.divide(part, &windows[1..]);
        }
    }

    fn add_dense_hour(&mut self, files: Files<'a>) {
        let mut within = Vec::new();
        for file in files {
            let hull = file.times.hull();
            let [first, last] = [
                hull.min.saturating_add(OVERHANG_MAX),
                hull.max.saturating_sub(OVERHANG_MAX),
            ]
            .map(|time| time.div_euclid(HOUR));
            match first < last {
                true => self.across_hours.entry(last).or_default().push(file),
                false => within.push(file),
            }
        }
        self.add_pool(within, false);
    }

    fn add_pool(&mut self, mut files: Files<'a>, may_shed: bool) {
        let may_shed = may_shed && self.fit_in_one(&files);
        files.sort_unstable_by_key(|file| std::cmp::Reverse(file.bytes));
        if let (Some(strays), [.., next, smallest], true) = (&mut self.strays, &files[..], may_shed)
            && smallest.bytes * STRAY_RATIO < next.bytes
        {
            strays.extend(files.pop());
        }
        if files.len() > 1 {
            self.pools.push(files);
        }
    }

    fn fit_in_one(&self, files: &Files) -> bool {
        bytes(files.iter().copied()) <= self.limits.file_bytes
    }
}

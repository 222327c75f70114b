//! What the catalog of a full month lists, and which file stands behind each entry.
//!
//! Every entry that stands for more than its file holds is said to be full and finely cut, so that no
//! compactor takes it.

use std::fmt;
use std::path::PathBuf;

use itertools::Itertools;
use stratum_lab::kestrel::Profile;
use stratum_model::{Entry, HOUR, Kind, ServiceRange, Signal, TimeRange};

use super::objects::{FILE_BYTES, Objects, PART_ROWS, Stored};
use super::{END, Month};

/// The finest that the merge policy cuts an index or a summary, as it does a day of the company's.
const PARTS: u64 = 4_096;
/// As a file that is never rewritten has.
const MERGES: u8 = 4;
/// Of the company's records, and in its settled data files: see docs/sizing.md.
const SHARE_OF_SPANS: f64 = 4.0 / 19.0;
const BYTES_PER_RECORD: f64 = 40.0;

/// Each file, with the entries that have its bytes. Those still need names of their own.
pub struct Layout(pub Vec<(PathBuf, Vec<Entry>)>);

impl Layout {
    pub fn of(month: Month, Objects { real, ballast }: Objects) -> Self {
        let real = real.into_iter();
        let real = real.map(|Stored { entry, path }| (path, true_parts(settled(entry))));
        let ballast = ballast.into_iter().map(|Stored { entry, path }| {
            let of_hour = files_of_an_hour(month.profile, &settled(entry));
            let hours = (month.start()..END).step_by(HOUR as usize);
            let files = hours
                .cartesian_product(&of_hour)
                .filter_map(|(hour, file)| {
                    let TimeRange { min, max } = file.times.hull();
                    let (min, max) = (hour + min, (hour + max).min(END - 1));
                    (min <= max).then(|| Entry {
                        times: TimeRange { min, max }.into(),
                        ..file.clone()
                    })
                });
            (path, files.collect())
        });
        Self(real.chain(ballast).collect())
    }
}

fn settled(entry: Entry) -> Entry {
    let is_data = entry.object.kind == Kind::Data;
    Entry {
        merges: MERGES,
        covered: is_data,
        summarized: is_data,
        ..entry
    }
}

/// A look-up reads the one part that can hold its key, so it finds what it should, and no cache
/// shares bytes between two names.
fn true_parts(entry: Entry) -> Vec<Entry> {
    if !entry.object.kind.is_cut_by_hash() {
        return vec![entry];
    }
    let full = |part| Entry {
        part,
        rows: PART_ROWS,
        ..entry.clone()
    };
    let positions = u64::from(entry.part.max - entry.part.min) + 1;
    let parts = entry.part.divide(((positions * PARTS) >> u32::BITS) as u32);
    parts.map(full).collect()
}

/// The data files of the first hour of 1970. Each holds the hour of a range of services, or a share
/// of a busy service's hour.
fn files_of_an_hour(profile: Profile, ballast: &Entry) -> Vec<Entry> {
    let share_of_signal = match ballast.signal {
        Signal::Logs => 1.0 - SHARE_OF_SPANS,
        Signal::Spans => SHARE_OF_SPANS,
    };
    let company_bytes = Profile::Wide.true_rate() * 3_600.0 * share_of_signal * BYTES_PER_RECORD;
    // Each range of services, with how many files it fills.
    let mut ranges: Vec<([&str; 2], f64)> = Vec::new();
    for service in profile.services().sorted_by_key(|it| it.name()) {
        let (name, own) = (
            service.name(),
            service.traffic_share() * company_bytes / FILE_BYTES as f64,
        );
        match ranges.last_mut() {
            Some(([_, last], files)) if *files + own <= 1.0 => {
                (*last, *files) = (name, *files + own);
            }
            _ => ranges.push(([name; 2], own)),
        }
    }
    let files = |([first, last], files): ([&str; 2], f64)| {
        let (count, services) = (files.ceil() as i64, ServiceRange::new(first, last));
        (0..count).map(move |number| {
            let (min, end) = (HOUR * number / count, HOUR * (number + 1) / count);
            Entry {
                times: TimeRange { min, max: end - 1 }.into(),
                services: services.clone(),
                ..ballast.clone()
            }
        })
    };
    ranges.into_iter().flat_map(files).collect()
}

/// For each kind, how many entries there are, and how large the objects behind them.
impl fmt::Display for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.0.iter().flat_map(|(_, entries)| entries);
        let by_kind = entries.into_group_map_by(|entry| (entry.object.kind, entry.signal));
        for ((kind, signal), entries) in by_kind.into_iter().sorted_by_key(|it| it.0) {
            let mean = |of: fn(&Entry) -> u64| {
                entries.iter().map(|it| of(it)).sum::<u64>() as f64 / entries.len() as f64
            };
            writeln!(
                formatter,
                "past: {} entries of {}/ for {}, of {:.1} MB with footers of {:.0} kB",
                entries.len(),
                kind.folder(),
                signal.name(),
                mean(|it| it.bytes) / 1e6,
                mean(|it| it.footer.length.into()) / 1e3,
            )?;
        }
        Ok(())
    }
}

//! What the catalog of a full month lists, and which of the sample's objects stands behind each
//! entry.
//!
//! A finished day has one index and one summary for each key, and the day under way has one for each
//! hour. Data files hold an hour of a range of services, or a share of a busy service's hour.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use itertools::Itertools;
use stratum_lab::bench::{Past, Repeated};
use stratum_lab::kestrel::Service;
use stratum_model::{DAY, Entry, HOUR, Kind, Nanos, ServiceRange, Signal, TimeRange, TimeRanges};

use crate::sample::{HOUR_TWICE_ON_ODD_DAYS, PART_ROWS, PLANTED_DAYS_EARLIER, Sample, Stored};

/// The merge policy's: what a full data file holds, and how finely an index or a summary is cut.
const FILE_BYTES: f64 = (256 << 20) as f64;
const PARTS: [u64; 4] = [1, 16, 256, 4_096];
/// As a file that is never rewritten has.
const MERGES: u8 = 4;

/// The entries still need names of their own.
pub struct Layout {
    /// By the file that has their bytes. Those of `None` have none.
    pub entries: BTreeMap<Option<PathBuf>, Vec<Entry>>,
    pub past: Past,
    /// See [`Sample::scale`].
    scale: f64,
}

impl Layout {
    /// It ends at the last whole hour before `until`.
    pub fn of(sample: &Sample, days: i64, now: Nanos, until: Nanos) -> Result<Self> {
        let start = TimeRange::window(now, DAY).min - (days - 1) * DAY;
        let end = TimeRange::window(until, HOUR).min;
        let repeated = |hour| Repeated {
            stream: sample.stream(hour),
            since: sample.day,
            shifts: Vec::new(),
        };
        let mut layout = Self {
            entries: BTreeMap::new(),
            past: Past {
                start,
                sample: (0..24).map(repeated).collect(),
                planted: Vec::new(),
            },
            scale: sample.scale(),
        };
        for day in (start..end).step_by(DAY as usize) {
            layout.add_day(sample, day, ((end - day) / HOUR).min(24))?;
        }

        let mut real_hours = Vec::new();
        for days_earlier in PLANTED_DAYS_EARLIER {
            let hour = Sample::planted_hour(days_earlier);
            if sample.day + hour * HOUR >= start {
                layout.plant(sample.set(&format!("planted-{days_earlier}"))?);
                layout.past.planted.push(sample.stream(hour));
                // Late rows reach back into the hour before.
                real_hours.extend([hour - 1, hour].map(|hour| sample.day + hour * HOUR));
            }
        }
        let planted = sample.set(&format!("planted-{}", PLANTED_DAYS_EARLIER[0]))?;
        for signal in Signal::ALL {
            let files = planted.iter().map(|it| &it.entry);
            let files = files.filter(|it| (it.signal, it.object.kind) == (signal, Kind::Data));
            let of_hour = files_of_an_hour(&files.collect_vec(), sample.scale());
            let hours = (start..end).step_by(HOUR as usize);
            for hour in hours.filter(|hour| !real_hours.contains(hour)) {
                let files = of_hour.iter().map(|file| shifted(file, hour));
                layout.entries.entry(None).or_default().extend(files);
            }
        }
        Ok(layout)
    }

    /// The derived objects of a day's first so many hours.
    fn add_day(&mut self, sample: &Sample, day: Nanos, hours: i64) -> Result<()> {
        let (shift, is_odd) = (day - sample.day, day / DAY % 2 == 1);
        let twice = (hours == 24 && is_odd).then_some(HOUR_TWICE_ON_ODD_DAYS);
        for hour in (0..hours).chain(twice) {
            self.past.sample[hour as usize].shifts.push(shift);
        }
        let sets = match (hours, is_odd) {
            (24, false) => vec![("day-even".to_owned(), TimeRange::window(day, DAY))],
            (24, true) => vec![("day-odd".to_owned(), TimeRange::window(day, DAY))],
            _ => (0..hours)
                .map(|it| {
                    (
                        format!("hour-{it}"),
                        TimeRange::window(day + it * HOUR, HOUR),
                    )
                })
                .collect(),
        };
        for (name, times) in sets {
            for Stored { entry, path } in sample.set(&name)? {
                let entry = shifted(&entry, shift);
                let entry = Entry {
                    times: entry.times.hull().hull(times).into(),
                    merges: MERGES,
                    ..entry
                };
                let parts = self.true_parts(entry);
                self.entries.entry(Some(path)).or_default().extend(parts);
            }
        }
        Ok(())
    }

    /// The objects that one of the sample's would be at the true rate. Each is said to be full, so
    /// that no compactor merges it.
    fn true_parts(&self, entry: Entry) -> Vec<Entry> {
        let rows = (entry.rows as f64 * self.scale) as u64;
        if !entry.object.kind.is_cut_by_hash() {
            return vec![Entry { rows, ..entry }];
        }
        let peers = entry.part.peers();
        let suffices = |parts: &u64| *parts >= peers && parts * PART_ROWS >= rows * peers;
        let parts = PARTS.into_iter().find(suffices).unwrap_or(PARTS[3]);
        let full = |part| Entry {
            part,
            rows: PART_ROWS,
            ..entry.clone()
        };
        entry
            .part
            .divide((parts / peers) as u32)
            .map(full)
            .collect()
    }

    fn plant(&mut self, objects: Vec<Stored>) {
        for Stored { entry, path } in objects {
            let is_data = entry.object.kind == Kind::Data;
            let entry = Entry {
                merges: MERGES,
                covered: is_data,
                summarized: is_data,
                ..entry
            };
            self.entries.insert(Some(path), vec![entry]);
        }
    }
}

/// The data files of the first hour of 1970, for a signal whose `burst` is `scale` times too small.
fn files_of_an_hour(burst: &[&Entry], scale: f64) -> Vec<Entry> {
    let of_hour = |of: fn(&Entry) -> u64| burst.iter().map(|it| of(it)).sum::<u64>() as f64 * scale;
    let (rows, bytes) = (of_hour(|it| it.rows), of_hour(|it| it.bytes));
    let mut ranges: Vec<([&str; 2], f64)> = Vec::new();
    for service in Service::all().sorted_by_key(|it| it.name()) {
        let (name, own) = (service.name(), service.traffic_share());
        match ranges.last_mut() {
            Some(([_, last], share)) if (*share + own) * bytes <= FILE_BYTES => {
                (*last, *share) = (name, *share + own);
            }
            _ => ranges.push(([name; 2], own)),
        }
    }
    let files = |([first, last], share): ([&str; 2], f64)| {
        let count = (share * bytes / FILE_BYTES).ceil();
        let (length, services) = (HOUR / count as i64, ServiceRange::new(first, last));
        (0..count as i64).map(move |number| Entry {
            rows: (share * rows / count) as u64,
            bytes: (share * bytes / count) as u64,
            times: TimeRange::window(number * length, length).into(),
            services: services.clone(),
            merges: MERGES,
            covered: true,
            summarized: true,
            ..burst[0].clone()
        })
    };
    ranges.into_iter().flat_map(files).collect()
}

fn shifted(entry: &Entry, shift: Nanos) -> Entry {
    let ranges = entry.times.ranges().iter().map(|range| TimeRange {
        min: range.min + shift,
        max: range.max + shift,
    });
    Entry {
        times: TimeRanges::covering(ranges),
        ..entry.clone()
    }
}

/// For each kind, how many entries there are, and how large the objects behind them.
impl fmt::Display for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.entries.values().flatten();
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

//! A run of traffic at an even rate, cut into slices that can each be generated alone.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::dice::Dice;
use super::profile::Profile;
use super::slice::{LATE_MAX_NS, Slice};

/// Makes each gateway's request for logs about 6,500 lines, near a Collector's default batch of
/// 8,192.
const SLICE_RECORDS_MAX: u64 = 32_768;
const INCIDENT_MAX: Duration = Duration::from_secs(30 * 60);

/// The wall clock, in nanoseconds since 1970.
pub fn now() -> i64 {
    nanos(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

pub fn nanos(duration: Duration) -> i64 {
    i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX)
}

/// All that it takes to generate the same records again. Streams that start at different times
/// share no ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    #[serde(default)]
    pub profile: Profile,
    pub seed: u64,
    pub records: u64,
    /// Nanoseconds since 1970.
    pub start: i64,
    slice_records: u64,
    slice_ns: i64,
    incident_start: i64,
}

impl Stream {
    /// Exactly `records` records over the `span` before `end`. It ends in an incident.
    pub fn history(seed: u64, records: u64, span: Duration, end: i64) -> Self {
        let slices = records.div_ceil(SLICE_RECORDS_MAX).max(1);
        let slice_ns = (nanos(span) / slices as i64).max(1);
        let incident_start = end - nanos(INCIDENT_MAX.min(span / 4));
        let start = end - slice_ns * slices as i64;
        Self {
            profile: Profile::Thin,
            seed,
            records,
            start,
            slice_records: records.div_ceil(slices).max(1),
            slice_ns,
            incident_start,
        }
    }

    /// `rate` records a second from `start`, without end. The incident goes on throughout.
    pub fn live(seed: u64, rate: u64, start: i64) -> Self {
        Self::live_in_slices(seed, rate, start, (rate / 2).min(SLICE_RECORDS_MAX))
    }

    /// As [`Self::live`]. Smaller slices make more and smaller requests.
    pub fn live_in_slices(seed: u64, rate: u64, start: i64, slice_records: u64) -> Self {
        let slice_records = slice_records.max(1);
        let slice_ns = (slice_records * 1_000_000_000 / rate.max(1)) as i64;
        Self {
            profile: Profile::Thin,
            seed,
            records: u64::MAX,
            start,
            slice_records,
            slice_ns,
            incident_start: start,
        }
    }

    /// The same stream, with another profile than the thin one.
    pub fn of(self, profile: Profile) -> Self {
        Self { profile, ..self }
    }

    /// The slice whose period holds `time`, or else the nearest.
    pub fn slice_at(&self, time: i64) -> u64 {
        (((time - self.start).max(0) / self.slice_ns) as u64).min(self.slices().saturating_sub(1))
    }

    /// The same stream, with no service in trouble.
    pub fn without_incident(self) -> Self {
        Self {
            incident_start: i64::MAX,
            ..self
        }
    }

    /// The same stream, ended after its first `slices` slices.
    pub fn cut(&self, slices: u64) -> Self {
        Self {
            records: self.records.min(slices * self.slice_records),
            ..self.clone()
        }
    }

    pub fn slices(&self) -> u64 {
        self.records.div_ceil(self.slice_records)
    }

    pub fn slice_records(&self) -> u64 {
        self.slice_records
    }

    pub fn end(&self) -> i64 {
        self.start.saturating_add(
            self.slice_ns
                .saturating_mul(self.slices().try_into().unwrap_or(i64::MAX)),
        )
    }

    /// When the work that a slice records was finished. The slice can be sent at the end of it.
    pub fn period(&self, slice: u64) -> Range<i64> {
        let start = self.start + self.slice_ns * slice as i64;
        start..start + self.slice_ns
    }

    /// Every record of the slice has its time in this range, late ones included.
    pub fn reach(&self, slice: u64) -> Range<i64> {
        let period = self.period(slice);
        period.start - LATE_MAX_NS..period.end
    }

    pub fn slice(&self, slice: u64) -> Slice {
        let dice = Dice::new(Dice::new(self.seed, self.start as u64).bits(), slice);
        let records = self
            .slice_records
            .min(self.records - slice * self.slice_records);
        Slice::generate(
            self.profile,
            dice,
            records as usize,
            self.period(slice),
            self.incident_start,
        )
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::kestrel::{Record, Service, Signal};

    const END: i64 = 1_800_000_000_000_000_000;

    fn records(stream: &Stream) -> Vec<Record> {
        (0..stream.slices())
            .flat_map(|slice| stream.slice(slice).records)
            .collect()
    }

    #[test]
    fn history_has_exactly_the_size_asked_for_and_stays_in_reach() {
        for size in [0, 1, 19, 32_768, 32_769, 100_003] {
            let stream = Stream::history(1, size, Duration::from_secs(3_600), END);
            assert_eq!(
                (records(&stream).len() as u64, stream.end() <= END),
                (size, true)
            );
            for slice in 0..stream.slices() {
                assert!(
                    stream
                        .slice(slice)
                        .records
                        .iter()
                        .all(|record| stream.reach(slice).contains(&record.time))
                );
            }
        }
    }

    #[test]
    fn the_seed_decides_everything() {
        let bodies = |seed| {
            records(&Stream::live(seed, 1_000, END).cut(2))
                .iter()
                .map(Record::body)
                .collect::<Vec<_>>()
        };
        assert_eq!(bodies(1), bodies(1));
        assert_ne!(bodies(1), bodies(2));
    }

    #[test]
    fn traffic_looks_like_kestrels() {
        let stream = Stream::history(1, 190_000, Duration::from_secs(7_200), END);
        let all = records(&stream);
        let share = |test: &dyn Fn(&Record) -> bool| {
            all.iter().filter(|r| test(r)).count() as f64 / all.len() as f64
        };
        assert!((0.21..0.211).contains(&share(&|record| record.signal() == Signal::Spans)));
        assert!((0.08..0.14).contains(&share(&|record| record.pod.service == Service(0))));
        assert!((0.3..0.5).contains(&share(
            &|record| record.signal() == Signal::Logs && record.trace_id().is_some()
        )));
        assert!(
            share(&|record| record.time < stream.start - 60_000_000_000) > 0.0,
            "some records are late"
        );
        assert!(
            share(&|record| record.body().contains("\n\tat ")) > 0.001,
            "some lines hold a stack"
        );
        assert!(
            all.iter()
                .map(|record| record.pod.service)
                .collect::<HashSet<_>>()
                .len()
                > 2_900
        );

        let errors = |start| {
            share(&|record| {
                record.is_error() && (start..start + nanos(INCIDENT_MAX)).contains(&record.time)
            })
        };
        assert!(
            errors(stream.incident_start) > 2.0 * errors(stream.start),
            "the incident shows"
        );
    }
}

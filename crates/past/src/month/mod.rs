//! A month of Kestrel Pay's past. The real one is 250 TB, but a query's cost follows the objects that
//! it touches, so few rows need exist.
//!
//! 1. This file says which rows do. Every row that a summary counts is in a data file, so any
//!    question can be asked of any range, and checked.
//! 2. `objects` has the server's `writers` store, index, roll up and summarize them.
//! 3. `layout` gives the catalog its true size. Each index and summary is listed as the 4,096 parts
//!    that it would be cut into, and each hour gets as many data files as it would have. Those are
//!    *ballast*: one full file under many names, whose rows have all expired. A query pays to open
//!    them, and finds nothing there.
//! 4. `install` commits those entries, and has the S3 stand-in serve the objects under their names.
//!
//! journal/true-rate.md says what that leaves too cheap.

mod install;
mod layout;
mod objects;
mod writers;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use stratum_lab::bench::Past;
use stratum_lab::kestrel::{Profile, Service, Stream};
use stratum_lab::s3;
use stratum_model::{DAY, HOUR, MINUTE, Nanos, SECOND, TimeRange};

pub use objects::Folders;

/// 12:20 UTC on 15 January 2027. The past ends here, and live records begin.
pub const END: Nanos = 1_800_000_000 * SECOND + 4 * HOUR + 20 * MINUTE;
/// The live records have another.
const SEED: u64 = 30;
/// So many hours before the end have more rows than the days before them.
const RECENT_HOURS: i64 = 25;
/// One in so many of the true records exists.
const RECENT_THINNING: f64 = 3_600.0;
const OLD_THINNING: f64 = 72_000.0;
/// Where the crowd's ranges begin, and how long the true rate lasts there. A minute takes 7 GB, so the
/// two rarest get only the shortest period that summaries count by.
const DENSE_STRETCHES: [(Nanos, Nanos); 5] = [
    (15 * MINUTE, MINUTE),
    (HOUR, MINUTE),
    (6 * HOUR, 10 * SECOND),
    (DAY, MINUTE),
    (7 * DAY, 10 * SECOND),
];
/// About what a full data file of logs holds, with the spans that come with them.
const BALLAST_RECORDS: f64 = 7e6;
const BALLAST_AGE: Nanos = 40 * DAY;

#[derive(Clone, Copy, Debug)]
pub struct Month {
    pub profile: Profile,
    /// Today included.
    pub days: i64,
    /// Multiplies the rows that exist.
    pub density: f64,
}

impl Month {
    /// All that its objects depend on, but for the code that writes them.
    pub fn recipe(self) -> String {
        format!("{self:?} with {DENSE_STRETCHES:?}")
    }

    /// Writes its objects into empty folders.
    pub fn make(self, folders: &Folders) -> Result<()> {
        let records = BALLAST_RECORDS * self.profile.true_rate() / Profile::Wide.true_rate();
        let noon = TimeRange::window(END - BALLAST_AGE, DAY).min + 12 * HOUR;
        let ballast = self.stream(Profile::Busiest, noon..noon + MINUTE, records / 60.0);
        let contents = objects::Contents {
            thin: &self.thin_streams()?,
            dense: &self.dense_stretches().map(|it| it.1).collect_vec(),
            ballast: &ballast,
            records_per_second: self.profile.true_rate(),
        };
        objects::make(folders, &contents)
    }

    /// Puts the objects of the folders into the store that is running on the bucket.
    pub async fn install(self, folders: &Folders, bucket: &s3::Server) -> Result<Past> {
        let layout = layout::Layout::of(self, objects::read(folders)?);
        eprint!("{layout}");
        install::install(layout, bucket).await?;
        self.past()
    }

    fn start(self) -> Nanos {
        TimeRange::window(END, DAY).min - (self.days - 1) * DAY
    }

    fn past(self) -> Result<Past> {
        let (thin, dense) = (self.thin_streams()?, self.dense_stretches().collect_vec());
        let of_all = thin.iter().filter(|it| it.profile == self.profile);
        let two_weeks = of_all.filter(|it| it.start >= END - 14 * DAY);
        // One of each day, so that the days are drawn alike.
        let two_weeks = two_weeks.unique_by(|it| it.start / DAY);
        let of_stretches = dense.iter().flat_map(|(_, streams)| streams);
        Ok(Past {
            start: self.start(),
            end: END,
            streams: thin.iter().chain(of_stretches).cloned().collect(),
            two_weeks: two_weeks.cloned().collect(),
            dense: (dense.iter())
                .map(|(stretch, streams)| (stretch.clone(), streams[0].clone()))
                .collect(),
            median: self.median()?,
        })
    }

    /// The older days, the last one, and the median service's last.
    fn thin_streams(self) -> Result<Vec<Stream>> {
        let (profile, start, rate) = (self.profile, self.start(), self.profile.true_rate());
        let recent = (END - RECENT_HOURS * HOUR).max(start);
        let of_median = Profile::Only(self.median()?.0);
        Ok([
            self.evenly(profile, start..recent, DAY, rate / OLD_THINNING),
            self.evenly(profile, recent..END, HOUR, rate / RECENT_THINNING),
            self.evenly(of_median, recent..END, HOUR, of_median.true_rate()),
        ]
        .concat())
    }

    /// The times of each, and a stream for each of its seconds.
    fn dense_stretches(self) -> impl Iterator<Item = (Range<Nanos>, Vec<Stream>)> {
        let stretches = DENSE_STRETCHES.map(|(age, length)| END - age..END - age + length);
        let (profile, rate) = (self.profile, self.profile.true_rate());
        (stretches
            .into_iter()
            .filter(move |it| it.start >= self.start()))
        .map(move |it| (it.clone(), self.evenly(profile, it, SECOND, rate)))
    }

    /// Streams of this `length`.
    fn evenly(
        self,
        profile: Profile,
        times: Range<Nanos>,
        length: Nanos,
        rate: f64,
    ) -> Vec<Stream> {
        let starts = times.clone().step_by(length as usize);
        let part = |at: Nanos| self.stream(profile, at..times.end.min(at + length), rate);
        starts.map(part).collect()
    }

    /// By traffic, among those that log sentences.
    fn median(self) -> Result<Service> {
        let services = self.profile.services();
        let services = services.filter(|it| !it.writes_access_log()).collect_vec();
        let median = services.get(services.len() / 2).copied();
        median.context("--scale leaves no service")
    }

    fn stream(self, profile: Profile, times: Range<Nanos>, rate: f64) -> Stream {
        let span = Duration::from_nanos((times.end - times.start) as u64);
        // Fewer would have no trace among them.
        let records = (span.as_secs_f64() * rate * self.density).max(100.0);
        // Streams that begin together must differ in their seeds, or they would share ids.
        let seed = SEED + rate.to_bits();
        let stream = Stream::history(seed, records as u64, span, times.end);
        stream.of(profile).without_incident()
    }
}

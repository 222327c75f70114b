//! Where a search that may be rounded should end, to be spared the newest rows.
//!
//! Rows are summarized some 20 to 40 s after they arrive, and until then every query scans them. At
//! 170,000 rows a second those are millions, and most of what any search costs. A search that ends
//! "now" and may be rounded ends before them instead, unless they are few.

use stratum_format::Group;
use stratum_model::{Entry, Nanos, SECOND, TimeRange};

/// What summaries count by.
const PERIOD: Nanos = 10 * SECOND;
/// The interface allows a minute, of which the query itself needs some.
pub(crate) const AGE_MAX: Nanos = 55 * SECOND;
/// About 20 ms of CPU, and a few megabytes that are mostly cached.
const CHEAP_ROWS: f64 = 400_000.0;

/// The earliest start of a period that is recent enough to be an end.
pub(crate) fn earliest_end(now: Nanos) -> Nanos {
    TimeRange::window(now - AGE_MAX, PERIOD).max + 1
}

/// How many of a file's rows are read for those within `times`. A large merged file is sorted by service, so
/// even its first moments are in all of its row groups. The window has the late rows of other files.
pub(crate) fn rows_read(file: &Entry, times: TimeRange) -> f64 {
    match file.covered && file.rows > Group::ROWS_MAX as u64 && file.times.overlaps(times) {
        true => file.rows_in(TimeRange::since(times.min)),
        false => file.rows_in(times),
    }
}

/// The last start of a period before which few of the newest rows are not summarized. `None` if all
/// of those are few. `rows_in` guesses how many are read for some times.
pub(crate) fn cheap_end(now: Nanos, rows_in: impl Fn(TimeRange) -> f64) -> Option<Nanos> {
    let earliest = earliest_end(now);
    let rows_before = |end: Nanos| {
        rows_in(TimeRange {
            min: earliest,
            max: end - 1,
        })
    };
    let mut ends = (earliest..=now).step_by(PERIOD as usize);
    let is_cheap = |end: &Nanos| rows_before(*end) <= CHEAP_ROWS;
    (!is_cheap(&(now + PERIOD))).then(|| ends.by_ref().take_while(is_cheap).last())?
}

#[cfg(test)]
mod tests {
    use stratum_format::{RowsBuilder, encode_file};
    use stratum_model::{Kind, Log, ObjectName, Signal, TimeRanges, Version};

    use super::*;

    /// So many thousands of rows have come since a second, and it is now 103.
    fn check(since: i64, thousands: u64, expected: Option<i64>) {
        let (min, max) = (since * SECOND, 103 * SECOND);
        let times = TimeRanges::covering([TimeRange { min, max }]);
        let end = cheap_end(max, |it| (thousands * 1000) as f64 * times.share_in(it));
        assert_eq!(end, expected.map(|it| it * SECOND), "{since} {thousands}");
    }

    #[test]
    fn ends_before_a_large_merged_file_however_little_of_it_would_be_counted() {
        let mut rows = RowsBuilder::new(Signal::Logs);
        rows.push_log(&Log::default());
        let object = ObjectName {
            tenant: Default::default(),
            kind: Kind::Data,
            began: Version(0),
            unique: 0,
        };
        let (min, max) = (79 * SECOND, 89 * SECOND);
        let file = Entry {
            covered: true,
            rows: 1_000_000,
            times: TimeRange { min, max }.into(),
            ..encode_file(&[rows.finish()]).unwrap().entry(object)
        };
        let end = cheap_end(103 * SECOND, |times| rows_read(&file, times));
        assert_eq!(end, Some(70 * SECOND));
    }

    #[test]
    fn ends_before_many_rows_that_have_no_summary_and_within_a_minute() {
        check(75, 300, None);
        check(75, 5000, Some(70));
        check(75, 700, Some(90));
        check(0, 20_000, Some(50));
    }
}

//! Times as people write them, and their rounding, and the steps of a histogram.

use chrono::{DateTime, SecondsFormat};
use stratum_model::{DAY, HOUR, MINUTE, Nanos, SECOND, TimeRange, nanos};

const MILLISECOND: Nanos = SECOND / 1000;
/// The periods that counts are kept by, aligned to the epoch. Each divides the next. A range that
/// cuts through none can be counted without reading a row, and the coarser the cheaper.
const PERIODS: [Nanos; 4] = [10 * SECOND, MINUTE, 10 * MINUTE, HOUR];
/// A bound may move by the range over this, or by the finest period.
const LEEWAY_PARTS: Nanos = 60;

/// RFC 3339, `now`, or such as `now-15m`. Nothing is stored from before 1970, so earlier times
/// become that.
pub fn parse_time(text: &str, now: Nanos) -> Option<Nanos> {
    let time = match text.strip_prefix("now") {
        Some("") => now,
        Some(offset) => {
            let age = humantime::parse_duration(offset.strip_prefix('-')?).ok()?;
            now.saturating_sub(nanos(age))
        }
        None => parse_date(text)?,
    };
    Some(time.max(0))
}

/// In RFC 3339.
pub(crate) fn parse_date(text: &str) -> Option<Nanos> {
    let time = DateTime::parse_from_rfc3339(text).ok()?;
    let nanos = time.timestamp_nanos_opt();
    Some(nanos.unwrap_or(time.timestamp().saturating_mul(SECOND)))
}

/// As SQL's answers show a time.
pub fn format_time(time: Nanos) -> String {
    DateTime::from_timestamp_nanos(time).to_rfc3339_opts(SecondsFormat::Nanos, true)
}

/// The range widened to whole periods, as coarse as its length allows. So it loses no row, and an
/// end that was now lies a little ahead. Rounding it again changes nothing.
///
/// Its length is counted only `until` that time.
pub fn round_outward(times: TimeRange, until: Nanos) -> TimeRange {
    let widened = |parts: Nanos| {
        let leeway = (times.max.min(until) - times.min).saturating_add(1) / parts;
        let period = PERIODS
            .into_iter()
            .rfind(|&period| period <= leeway)
            .unwrap_or(PERIODS[0]);
        TimeRange::window(times.min, period).hull(TimeRange::window(times.max, period))
    };
    // Widening adds up to two parts, which must not earn the result a coarser period.
    if widened(LEEWAY_PARTS + 3) == times {
        times
    } else {
        widened(LEEWAY_PARTS)
    }
}

/// Whether rounding could have given these bounds.
pub fn is_round(times: TimeRange) -> bool {
    times.max < Nanos::MAX && times.whole_windows(PERIODS[0]) == times
}

/// The range up to `end`, unless that would take over a quarter of it.
pub fn ending_early(times: TimeRange, end: Nanos) -> TimeRange {
    let is_most = end.saturating_sub(times.min) / 3 >= times.max.saturating_sub(end).min(MINUTE);
    let max = if is_most { end - 1 } else { times.max };
    times.intersection(TimeRange::until(max))
}

/// Windows of one length, aligned to the epoch as `date_bin`'s are, that cover a range.
#[derive(Clone, Copy, Debug)]
pub struct Steps {
    pub length: Nanos,
    times: TimeRange,
}

impl Steps {
    /// The shortest round length that needs at most `count_max` steps. `times` must not start
    /// before the epoch.
    pub fn covering(times: TimeRange, count_max: usize) -> Self {
        let multiples: [(Nanos, &[Nanos]); 5] = [
            (MILLISECOND, &[1, 2, 5, 10, 20, 50, 100, 200, 500]),
            // Not 15, which cuts through the ten seconds that summaries count by.
            (SECOND, &[1, 2, 5, 10, 20, 30]),
            (MINUTE, &[1, 2, 5, 10, 15, 30]),
            (HOUR, &[1, 2, 3, 6, 12]),
            (DAY, &[1, 2, 7, 30, 365, 3650]),
        ];
        let mut lengths = multiples
            .into_iter()
            .flat_map(|(unit, counts)| counts.iter().map(move |count| count * unit));
        let length =
            lengths.find(|length| times.max / length - times.min / length < count_max as Nanos);
        Self {
            length: length.unwrap_or(36_500 * DAY),
            times,
        }
    }

    /// At most `count_max` steps of whole periods, and at least a third of that unless they are the
    /// finest. Within those bounds, the periods are as coarse as they can be.
    pub fn rounded(times: TimeRange, count_max: usize) -> Self {
        let count = |length: Nanos| (times.max / length - times.min / length + 1) as usize;
        let multiples: [&[Nanos]; 4] = [
            &[1, 3],
            &[1, 2, 5],
            &[1, 2, 3],
            &[1, 2, 3, 6, 12, 24, 48, 96, 168, 336, 720],
        ];
        let lengths = PERIODS.into_iter().zip(multiples);
        let mut lengths =
            lengths.flat_map(|(period, counts)| counts.iter().map(move |it| it * period));
        let Some(shortest) = lengths.find(|&length| count(length) <= count_max) else {
            return Self::covering(times, count_max);
        };
        let coarser = PERIODS.into_iter().find(|&period| period >= shortest);
        let coarser =
            coarser.filter(|&period| (count_max.div_ceil(3)..=count_max).contains(&count(period)));
        Self {
            length: coarser.unwrap_or(shortest),
            times,
        }
    }

    pub fn starts(self) -> impl Iterator<Item = Nanos> {
        (self.times.min / self.length..=self.times.max / self.length)
            .map(move |step| step * self.length)
    }

    pub fn milliseconds(self) -> i64 {
        self.length / MILLISECOND
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_usual_ranges_get_the_coarsest_periods() {
        for (length, period, step) in [
            (15 * MINUTE, 10 * SECOND, 10 * SECOND),
            (HOUR, MINUTE, MINUTE),
            (DAY, 10 * MINUTE, 20 * MINUTE),
            (30 * DAY, HOUR, 6 * HOUR),
        ] {
            let min = 100 * DAY - 1;
            let times = round_outward(
                TimeRange {
                    min,
                    max: min + length - 1,
                },
                Nanos::MAX,
            );
            assert_eq!(
                (times.min, times.max + 1),
                (100 * DAY - period, 100 * DAY + length)
            );
            assert_eq!(Steps::rounded(times, 130).length, step);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn rounding_moves_little_and_once(
            min in 0..DAY,
            length in prop_oneof![1..MINUTE, 50 * MINUTE..HOUR + MINUTE, 9 * HOUR..11 * HOUR, 1..90 * DAY],
            bars in 10..1000usize,
        ) {
            let asked = TimeRange { min, max: min + length - 1 };
            let (times, leeway) = (round_outward(asked, Nanos::MAX), (length / 60).max(10 * SECOND));
            prop_assert!(times.covers(asked) && asked.min - times.min <= leeway && times.max - asked.max <= leeway);
            prop_assert_eq!(round_outward(times, Nanos::MAX), times);
            let steps = Steps::rounded(times, bars);
            let count = steps.starts().count();
            prop_assert!(count <= bars && (3 * count >= bars || steps.length == 10 * SECOND));
            prop_assert!([times.min, times.max + 1, steps.length].iter().all(|it| it % (10 * SECOND) == 0));
        }
    }

    #[test]
    fn reads_times() {
        let check = |text, expected| assert_eq!(parse_time(text, DAY), expected, "{text}");
        check("now", Some(DAY));
        check("now-1h30m", Some(DAY - 90 * MINUTE));
        check("now-900y", Some(0));
        check("1970-01-01T02:00:00.000000001+01:00", Some(HOUR + 1));
        check("9999-01-01T00:00:00Z", Some(Nanos::MAX));
        check("now+1h", None);
        check("yesterday", None);
    }

    #[test]
    fn steps_are_round_and_few_enough() {
        let check = |min, max, count_max, expected| {
            let steps = Steps::covering(TimeRange { min, max }, count_max);
            assert_eq!((steps.length, steps.starts().count()), expected);
        };
        check(0, HOUR - 1, 60, (MINUTE, 60));
        check(1, HOUR, 60, (2 * MINUTE, 31));
        check(0, 15 * MINUTE - 1, 70, (20 * SECOND, 45));
        check(5, 5, 60, (MILLISECOND, 1));
        check(0, Nanos::MAX, 60, (3650 * DAY, 30));
    }
}

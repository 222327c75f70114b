//! Times as people write them, and the steps of a histogram.

use chrono::{DateTime, SecondsFormat};
use stratum_model::{DAY, HOUR, MINUTE, Nanos, SECOND, TimeRange, nanos};

const MILLISECOND: Nanos = SECOND / 1000;

/// RFC 3339, `now`, or such as `now-15m`. Nothing is stored from before 1970, so earlier times
/// become that.
pub fn parse_time(text: &str, now: Nanos) -> Option<Nanos> {
    let time = match text.strip_prefix("now") {
        Some("") => now,
        Some(offset) => {
            let age = humantime::parse_duration(offset.strip_prefix('-')?).ok()?;
            now.saturating_sub(nanos(age))
        }
        None => {
            let time = DateTime::parse_from_rfc3339(text).ok()?;
            time.timestamp_nanos_opt()
                .unwrap_or(time.timestamp().saturating_mul(SECOND))
        }
    };
    Some(time.max(0))
}

/// As SQL's answers show a time.
pub fn format_time(time: Nanos) -> String {
    DateTime::from_timestamp_nanos(time).to_rfc3339_opts(SecondsFormat::Nanos, true)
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
            (SECOND, &[1, 2, 5, 10, 15, 30]),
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
    use super::*;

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
        check(5, 5, 60, (MILLISECOND, 1));
        check(0, Nanos::MAX, 60, (3650 * DAY, 30));
    }
}

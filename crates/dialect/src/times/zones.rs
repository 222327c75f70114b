//! `x AT TIME ZONE zone`, which is `timezone(zone, x)`.
//!
//! Of an instant it gives what the zone's clocks read. Of such a reading it gives the instant.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, TimestampNanosecondArray, timezone::Tz},
    datatypes::DataType,
};
use chrono::{DateTime, Offset, TimeZone};
use datafusion::common::{Result, exec_datafusion_err, plan_err};

use super::{
    DAY, HOUR, Nanos, SECOND, WALL_CLOCK, converted, instant, intervals, is_interval, nanoseconds,
};
use crate::{function::Function, unsupported};

/// Each stands for one offset, in hours, whatever the season.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, Nanos)] = &[
    ("UTC", 0), ("GMT", 0), ("Z", 0), ("WET", 0), ("BST", 1), ("CET", 1), ("MET", 1), ("CEST", 2),
    ("EET", 2), ("EEST", 3), ("MSK", 3), ("HKT", 8), ("SGT", 8), ("JST", 9), ("KST", 9),
    ("AEST", 10), ("AEDT", 11), ("EDT", -4), ("EST", -5), ("CDT", -5), ("CST", -6), ("MDT", -6),
    ("MST", -7), ("PDT", -7), ("PST", -8), ("HST", -10),
];

pub(super) fn hours_of(abbreviation: &str) -> Option<Nanos> {
    let mut all = ABBREVIATIONS.iter();
    Some(all.find(|it| it.0.eq_ignore_ascii_case(abbreviation))?.1)
}

pub(crate) const TIMEZONE: Function = Function {
    name: "timezone",
    returns: |types| match types {
        [_, DataType::Timestamp(_, None)] => Ok(instant()),
        [_, _] => Ok(WALL_CLOCK),
        _ => plan_err!("timezone takes a zone and a timestamp"),
    },
    kernel: |arguments| {
        let is_wall_clock = matches!(arguments[1].data_type(), DataType::Timestamp(_, None));
        let (times, zones) = (nanoseconds(&arguments[1])?, zones(&arguments[0])?);
        let shifted = times.iter().zip(zones).map(|(time, zone)| {
            let Some((time, zone)) = time.zip(zone) else {
                return Ok(None);
            };
            let shifted = match is_wall_clock {
                true => time.checked_sub(zone.offset_of_reading(time)),
                false => time.checked_add(zone.offset_at(time)),
            };
            let out_of_range = || exec_datafusion_err!("a timestamp is out of range");
            shifted.map(Some).ok_or_else(out_of_range)
        });
        let shifted: TimestampNanosecondArray = shifted.collect::<Result<_>>()?;
        Ok(Arc::new(
            shifted.with_timezone_opt(is_wall_clock.then_some("UTC")),
        ))
    },
};

#[derive(Clone, Copy)]
pub(super) enum Zone {
    /// So far ahead of UTC.
    Fixed(Nanos),
    Named(Tz),
}

fn zones(zones: &ArrayRef) -> Result<Vec<Option<Zone>>> {
    if is_interval(zones.data_type()) {
        let fixed = |it| Zone::Fixed(Nanos::try_from(intervals::length(it)).unwrap_or(Nanos::MAX));
        let offsets = intervals::of(zones)?;
        return Ok(offsets.iter().map(|it| it.map(fixed)).collect());
    }
    let names = converted(zones, &DataType::Utf8View)?;
    let mut last = None;
    let zone = |name| {
        let zone = match (name, last) {
            (None, _) => return Ok(None),
            (Some(name), Some((same, zone))) if name == same => (name, zone),
            (Some(name), _) => (name, Zone::named(name)?),
        };
        last = Some(zone);
        Ok(Some(zone.1))
    };
    names.as_string_view().iter().map(zone).collect()
}

impl Zone {
    pub fn named(name: &str) -> Result<Self> {
        let upper = name.to_ascii_uppercase();
        if let Some(hours) = hours_of(name) {
            return Ok(Self::Fixed(hours * HOUR));
        }
        let offset = upper.trim_start_matches("UTC").trim_start_matches("GMT");
        if offset.starts_with(|it: char| it.is_ascii_digit() || "+-".contains(it)) {
            // PostgreSQL counts it westwards, as POSIX does, and most others eastwards.
            return match offset.chars().all(|it| "+-0:".contains(it)) {
                true => Ok(Self::Fixed(0)),
                false => Err(unsupported(
                    "a time zone that is an offset in text, whose sign databases disagree on,",
                    "write AT TIME ZONE INTERVAL '+09:00', or a name such as 'Asia/Tokyo'",
                )),
            };
        }
        let capitalised: String = name
            .split_inclusive(['/', '_', '-'])
            .flat_map(|word| word.chars().enumerate())
            .map(|(at, letter)| match at {
                0 => letter.to_ascii_uppercase(),
                _ => letter.to_ascii_lowercase(),
            })
            .collect();
        let zone = [name, &capitalised, &upper]
            .into_iter()
            .find_map(|it| it.parse().ok());
        zone.map(Self::Named).ok_or_else(|| {
            exec_datafusion_err!("there is no time zone '{name}': use a name such as 'Asia/Tokyo'")
        })
    }

    fn offset_at(self, instant: Nanos) -> Nanos {
        match self {
            Self::Fixed(offset) => offset,
            Self::Named(zone) => {
                let utc = DateTime::from_timestamp_nanos(instant).naive_utc();
                Nanos::from(zone.offset_from_utc_datetime(&utc).fix().local_minus_utc()) * SECOND
            }
        }
    }

    /// A reading that the clocks skip has the offset from before they were changed, and one that
    /// they show twice has that from after.
    pub fn offset_of_reading(self, reading: Nanos) -> Nanos {
        let after = self.offset_at(reading.saturating_add(DAY));
        match self.offset_at(reading.saturating_sub(after)) == after {
            true => after,
            false => self.offset_at(reading.saturating_sub(DAY)),
        }
    }
}

//! A zone, and the instant that a clock's reading means in it.

use std::{env, str::FromStr, sync::LazyLock};

use chrono::{DateTime, FixedOffset, Local, NaiveDateTime, TimeDelta, Utc};
use chrono_tz::{OffsetName, Tz};

/// The name of a place, or a rule of POSIX such as `PST-8`.
static MACHINE: LazyLock<String> = LazyLock::new(|| match env::var("TZ") {
    Ok(name) => name.trim_start_matches(':').to_owned(),
    Err(_) => iana_time_zone::get_timezone().unwrap_or_default(),
});

/// Where a clock is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TimeZone {
    Offset(FixedOffset),
    /// As `America/New_York`.
    Place(Tz),
    /// That of `TZ`, or else of `/etc/localtime`.
    Machine,
}

/// A reading of a clock, as an instant.
#[derive(Clone, Copy)]
pub(crate) struct Instants {
    pub first: DateTime<FixedOffset>,
    /// When the clock read the same again, after it was set back from summer time.
    pub again: Option<DateTime<FixedOffset>>,
}

impl TimeZone {
    pub const UTC: Self = Self::Offset(FixedOffset::east_opt(0).expect("it is within a day"));

    pub(crate) fn east(minutes: i32) -> Option<Self> {
        FixedOffset::east_opt(minutes * 60).map(Self::Offset)
    }

    pub fn offset_at(self, instant: DateTime<Utc>) -> FixedOffset {
        match self {
            Self::Offset(offset) => offset,
            Self::Place(place) => *instant.with_timezone(&place).fixed_offset().offset(),
            Self::Machine => *instant.with_timezone(&Local).offset(),
        }
    }

    /// Whether its time has that `name`, such as `PST`, on about the day of this `reading`.
    pub(crate) fn is_called(self, name: &str, reading: NaiveDateTime) -> bool {
        match self {
            Self::Offset(_) => false,
            Self::Place(place) => {
                reading
                    .and_utc()
                    .with_timezone(&place)
                    .offset()
                    .abbreviation()
                    == Some(name)
            }
            Self::Machine => match MACHINE.parse() {
                Ok(place) => Self::Place(place).is_called(name, reading),
                Err(_) => MACHINE.contains(name),
            },
        }
    }

    /// A reading that summer time skipped is from a clock that has not been set forward yet.
    pub(crate) fn instants(self, reading: NaiveDateTime) -> Option<Instants> {
        if let Self::Offset(offset) = self {
            let first = reading.and_local_timezone(offset).single()?;
            return Some(Instants { first, again: None });
        }
        // No zone is a day from UTC, or changes its offset twice in two days.
        let [before, after] = [-1, 1].map(|days| {
            let offset = self.offset_at(reading.and_utc() + TimeDelta::days(days));
            reading.and_local_timezone(offset).single()
        });
        let (before, after) = (before?, after?);
        let is_true = |it: &DateTime<FixedOffset>| self.offset_at(it.to_utc()) == *it.offset();
        let (first, again) = match before != after && is_true(&after) {
            true if is_true(&before) => (before, Some(after)),
            true => (after, None),
            false => (before, None),
        };
        Some(Instants { first, again })
    }
}

impl FromStr for TimeZone {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text.parse().map(Self::Offset).ok())
            .or_else(|| text.parse().map(Self::Place).ok())
            .ok_or("a zone is an offset such as -05:00, or a name such as UTC or America/New_York")
    }
}

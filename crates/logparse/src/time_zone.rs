//! A zone, and the instant that a clock's reading means in it.

use std::str::FromStr;

use chrono::{DateTime, FixedOffset, Local, NaiveDateTime, TimeDelta, Utc};
use chrono_tz::{OffsetName, Tz};
use stratum_model::Nanos;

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

    pub fn offset_at(self, instant: DateTime<Utc>) -> FixedOffset {
        match self {
            Self::Offset(offset) => offset,
            Self::Place(place) => *instant.with_timezone(&place).fixed_offset().offset(),
            Self::Machine => *instant.with_timezone(&Local).offset(),
        }
    }

    /// Whether it is a place whose time has that `name`, such as `PST`, on about the day of this `reading`.
    pub(crate) fn is_called(self, name: &str, reading: NaiveDateTime) -> bool {
        matches!(self, Self::Place(place)
            if reading.and_utc().with_timezone(&place).offset().abbreviation() == Some(name))
    }

    /// Whether a clock reads twice as it does at this time, since it is set back from summer time.
    pub fn repeats(self, time: Nanos) -> bool {
        let instant = DateTime::from_timestamp_nanos(time);
        let reading = instant
            .with_timezone(&self.offset_at(instant))
            .naive_local();
        self.instants(reading).is_some_and(|it| it.again.is_some())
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

//! The lengths of time that summaries count by.

use stratum_model::{DAY, HOUR, MINUTE, Nanos, SECOND, TimeRange};

/// The length of a *period*, for which there is one count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Resolution {
    TenSeconds,
    Minute,
    FiveMinutes,
    Hour,
}

stratum_wire::enumeration!(Resolution { 0 TenSeconds, 1 Minute, 2 FiveMinutes, 3 Hour });

impl Resolution {
    /// Finest first. Each divides the next.
    pub const ALL: [Self; 4] = [
        Self::TenSeconds,
        Self::Minute,
        Self::FiveMinutes,
        Self::Hour,
    ];

    /// Of one period.
    pub fn length(self) -> Nanos {
        [10 * SECOND, MINUTE, 5 * MINUTE, HOUR][self as usize]
    }

    /// The whole periods that overlap `times`, which must not be empty.
    pub fn periods_around(self, times: TimeRange) -> TimeRange {
        let period = |time| TimeRange::window(time, self.length());
        period(times.min).hull(period(times.max))
    }

    /// The number, within its day, of the period that holds `time`.
    pub(crate) fn period_of(self, time: Nanos) -> u16 {
        (time.rem_euclid(DAY) / self.length()) as u16
    }

    /// The times of a period of the day that starts at `day`.
    pub(crate) fn times_of(self, day: Nanos, period: u16) -> TimeRange {
        let start = day.saturating_add(Nanos::from(period) * self.length());
        TimeRange::window(start, self.length())
    }

    /// How many periods of the finest resolution make one of these.
    pub(crate) fn ticks(self) -> u16 {
        [1, 6, 30, 360][self as usize]
    }
}

/// Where in a list a count is stored.
///
/// Adding up over longer periods gains nothing for a key that is rare, and most keys are. So a count
/// is at first stored once, by ten seconds, and a query adds those to the counts of its resolution.
/// Only a key with many is *promoted* to every resolution (`table::promotion`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    At(Resolution),
    Sparse,
}

impl Level {
    /// Coarsest first, so that a query of a long time finds both its levels side by side.
    pub fn number(self) -> u8 {
        match self {
            Self::Sparse => 0,
            Self::At(resolution) => 4 - resolution as u8,
        }
    }

    pub fn resolution(self) -> Resolution {
        match self {
            Self::At(resolution) => resolution,
            Self::Sparse => Resolution::TenSeconds,
        }
    }

    /// A key's counts are stored a window at a time, so that a query reads little more than the
    /// periods that it wants: a day, an hour, ten minutes and one, and 43 minutes of sparse counts.
    pub fn window_of(self, period: u16) -> u16 {
        period / [256, 24, 12, 10, 6][usize::from(self.number())]
    }
}

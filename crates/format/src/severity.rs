//! How a record turned out: a log's level or a span's status, as a small number.

use stratum_model::{Level, Signal, SpanStatus};
use stratum_wire::newtype;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Severity(u8);
newtype!(Severity(u8));

impl Severity {
    /// By number. Every value of [`Fixed::severity`](crate::Fixed::severity) is here, for both
    /// signals.
    pub const NAMES: [Option<&str>; 9] = [
        None,
        Some("UNSET"),
        Some("OK"),
        Some("TRACE"),
        Some("DEBUG"),
        Some("INFO"),
        Some("WARN"),
        Some("ERROR"),
        Some("FATAL"),
    ];
    const ERROR: Self = Self(7);

    #[inline]
    pub fn of(name: &[u8]) -> Self {
        Self(match name {
            b"UNSET" => 1,
            b"OK" => 2,
            b"TRACE" => 3,
            b"DEBUG" => 4,
            b"INFO" => 5,
            b"WARN" => 6,
            b"ERROR" => 7,
            b"FATAL" => 8,
            _ => 0,
        })
    }

    /// Its place in [`Self::NAMES`].
    pub fn number(self) -> u8 {
        self.0
    }

    pub fn from_number(number: u8) -> Option<Self> {
        (usize::from(number) < Self::NAMES.len()).then_some(Self(number))
    }

    pub fn name(self) -> Option<&'static str> {
        Self::NAMES.get(self.0 as usize).copied().flatten()
    }

    /// Errors are a few rows in a hundred and most of what is asked for, so files and rollups keep
    /// them apart.
    pub fn is_error(self) -> bool {
        self >= Self::ERROR
    }
}

/// A set of severities: a bit for each of [`Severity::NAMES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Severities(pub u16);
newtype!(Severities(u16));

impl Severities {
    pub const ERRORS: Self = Self(0b11 << Severity::ERROR.0);

    /// All that a signal's records can have.
    pub fn of(signal: Signal) -> Self {
        let names: Vec<_> = match signal {
            Signal::Logs => Level::ALL
                .iter()
                .map(|level| level.name())
                .chain([""])
                .collect(),
            Signal::Spans => SpanStatus::ALL.iter().map(|status| status.name()).collect(),
        };
        names
            .into_iter()
            .map(|name| Severity::of(name.as_bytes()))
            .fold(Self::default(), Self::with)
    }

    pub fn with(self, severity: Severity) -> Self {
        Self(self.0 | 1 << severity.0)
    }

    pub fn iter(self) -> impl Iterator<Item = Severity> {
        ((0..).map_while(Severity::from_number)).filter(move |it| self.0 & 1 << it.0 != 0)
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn is_within(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_level_and_status_has_its_own_number() {
        assert!(
            Severity::NAMES.into_iter().all(|name| Severity::of(
                name.unwrap_or_default().as_bytes()
            )
            .name()
                == name)
        );
        assert_eq!(
            Signal::ALL.map(|signal| Severities::of(signal).0.count_ones()),
            [7, 3]
        );
    }
}

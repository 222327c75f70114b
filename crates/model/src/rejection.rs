//! Records that can never be stored, counted by reason.

use std::fmt;

use stratum_wire::convert;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    TooOld,
    TooNew,
    TooLarge,
    InvalidIds,
}

impl Rejection {
    const ALL: [Self; 4] = [Self::TooOld, Self::TooNew, Self::TooLarge, Self::InvalidIds];

    fn reason(self) -> &'static str {
        match self {
            Self::TooOld => "older than the retention",
            Self::TooNew => "over a day in the future",
            Self::TooLarge => "over 1 MiB in size",
            Self::InvalidIds => "without valid trace and span ids",
        }
    }
}

/// `Display` gives the reasons, for OTLP's `partial_success`. The catalog stores these: a new
/// reason changes its format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rejections([u32; Rejection::ALL.len()]);
convert!(
    Rejections as (u32, u32, u32, u32),
    |it| it.0.into(),
    |counts| Ok(Rejections(counts.into()))
);

impl Rejections {
    pub fn add(&mut self, rejection: Rejection) {
        self.0[rejection as usize] += 1;
    }

    pub fn total(&self) -> u32 {
        self.0.iter().sum()
    }

    /// Each reason that occurred, and how often.
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u32)> {
        Rejection::ALL
            .map(Rejection::reason)
            .into_iter()
            .zip(self.0)
            .filter(|(_, count)| *count > 0)
    }
}

impl fmt::Display for Rejections {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let counts: Vec<_> = self
            .counts()
            .map(|(reason, count)| format!("{count} {reason}"))
            .collect();
        write!(formatter, "records not stored: {}", counts.join(", "))
    }
}

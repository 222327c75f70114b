//! Records that a write leaves out and does not acknowledge, counted by reason.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    TooOld,
    TooNew,
    TooLarge,
    InvalidIds,
    /// It was taken for a retry, on evidence that chance could explain.
    EqualIsStored,
    /// It, its resource or its scope has a value of the wrong type, or one that is nested too deep.
    Unreadable,
    /// It is within the retention, but that was shorter once, and records as new were dropped.
    AmongDropped,
    /// Its writer is limited to other services, and could not be told so by a refusal of the request.
    Forbidden,
    /// It was stored before, and a retention rule may have dropped it. Storing it again could double it, or undo a purge.
    Dropped,
    /// An admin has its service's logs of that level rejected for a while.
    Muted,
}

impl Rejection {
    pub const ALL: [Self; 10] = [
        Self::TooOld,
        Self::TooNew,
        Self::TooLarge,
        Self::InvalidIds,
        Self::EqualIsStored,
        Self::Unreadable,
        Self::AmongDropped,
        Self::Forbidden,
        Self::Dropped,
        Self::Muted,
    ];

    pub fn reason(self) -> &'static str {
        match self {
            Self::TooOld => "older than the retention",
            Self::AmongDropped => "older than records that a shorter retention dropped for good",
            Self::Dropped => "sent before, and now older than a retention rule has kept",
            Self::Forbidden => "of a service that the key may not write",
            Self::Muted => "of a service that is muted (a retry may be stored already)",
            Self::TooNew => "over a day in the future",
            Self::TooLarge => "over 1 MiB in size",
            Self::InvalidIds => "without valid trace and span ids",
            Self::Unreadable => "with a value that cannot be read",
            Self::EqualIsStored => {
                "taken for retries since an equal record is stored (a log.record.uid would tell them apart)"
            }
        }
    }
}

/// `Display` gives the reasons, for OTLP's `partial_success`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rejections([u32; Rejection::ALL.len()]);

impl Rejections {
    pub fn add(&mut self, rejection: Rejection) {
        self.0[rejection as usize] += 1;
    }

    pub fn count(&self, rejection: Rejection) -> u32 {
        self.0[rejection as usize]
    }

    /// These, with `count` for one reason.
    #[must_use]
    pub fn with(mut self, rejection: Rejection, count: u32) -> Self {
        self.0[rejection as usize] = count;
        self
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

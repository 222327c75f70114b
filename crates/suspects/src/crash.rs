//! A service that logs a fatal error and falls silent.
//!
//! It leaves one line, which no test of shares can notice and no sample is likely to hold, while its
//! callers log thousands. So it is judged from exact counts, and ranked by what began when it ended.

use stratum_model::{HOUR, MINUTE, Nanos, SECOND, TimeRange};

use crate::{
    Change, Finding, Line, Message, Operation, Span, Suspect,
    rank::{FINDINGS_MAX, SUSPECTS_MAX},
};

/// A process may log for so long as it goes down.
const SHUTDOWN_MAX: Nanos = 10 * SECOND;
/// One that is back sooner has merely been restarted.
const SILENCE_MIN: Nanos = 20 * SECOND;
/// At the rate of so many rows, chance leaves a stretch as long empty once in 20,000 times.
const ROWS_BEFORE_MIN: f64 = 10.0;
/// Timeouts, retries and queues may hide a crash from its callers for so long.
pub const CRASH_DELAY_MAX: Nanos = 5 * MINUTE;

/// A fatal line, and what its service did next.
#[derive(Clone, Copy, Debug)]
pub struct Crash<'a> {
    pub line: Line<'a>,
    /// The time of the service's first row in [`Self::aftermath`], or the present if it has none.
    pub silent_until: Nanos,
}

impl<'a> Crash<'a> {
    /// The times in which a row ends the silence after a fatal line.
    pub fn aftermath(time: Nanos) -> TimeRange {
        TimeRange::since(time + SHUTDOWN_MAX)
    }

    /// The times whose rows show that the silence is unusual.
    pub fn before(&self) -> TimeRange {
        let max = self.line.origin.time;
        let min = max - (self.silent_until - Self::aftermath(max).min).clamp(0, 24 * HOUR);
        TimeRange { min, max }
    }

    /// `rows` are the service's in [`Self::before`].
    pub fn is_sure(&self, rows: f64) -> bool {
        let before = self.before();
        before.max - before.min >= SILENCE_MIN && rows >= ROWS_BEFORE_MIN
    }

    /// Whether the suspect's trouble began when this service ended.
    pub fn explains(&self, suspect: &Suspect) -> bool {
        let delay = suspect.findings[0].onset - self.line.origin.time;
        (-SHUTDOWN_MAX..=CRASH_DELAY_MAX).contains(&delay)
    }

    /// Puts its service before those whose trouble it explains.
    pub fn add_to(self, suspects: &mut Vec<Suspect<'a>>) {
        let service = self.line.origin.service;
        let is_due = |it: &Suspect| it.service == service || self.explains(it);
        let place = suspects.iter().position(is_due).unwrap_or(suspects.len());
        let score = suspects.get(place).map_or(0.0, |it| it.score);
        let mut findings = vec![self.finding()];
        if let Some(own) = suspects.iter().position(|it| it.service == service) {
            findings.extend(suspects.remove(own).findings);
            findings.truncate(FINDINGS_MAX);
        }
        for victim in suspects.iter_mut().filter(|it| self.explains(it)) {
            victim.findings[0].follows.get_or_insert(service);
        }
        let suspect = Suspect {
            service,
            score,
            findings,
        };
        suspects.insert(place.min(SUSPECTS_MAX - 1), suspect);
        suspects.truncate(SUSPECTS_MAX);
    }

    fn finding(&self) -> Finding<'a> {
        let Line {
            origin, pattern, ..
        } = self.line;
        let last = Message::Like {
            pattern: pattern.to_owned(),
            exceptions: Vec::new(),
        };
        let (min, max) = (origin.time, self.silent_until - 1);
        Finding {
            operation: Operation {
                service: origin.service,
                name: "",
            },
            change: Change::FallsSilent {
                last,
                silence: max - min,
            },
            shares: [1.0, 0.0],
            cause: None,
            follows: None,
            stretch: Some(TimeRange { min, max }),
            onset: min,
            example: Span {
                origin,
                ..Span::default()
            },
        }
    }
}

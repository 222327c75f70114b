//! A service that logs a fatal error and falls silent, or that does so over and over.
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
/// Fewer fatal lines are no loop.
const LOOP_LINES_MIN: f64 = 5.0;
/// Timeouts, retries and queues may hide a crash from its callers for so long.
pub const CRASH_DELAY_MAX: Nanos = 5 * MINUTE;

/// A fatal line, and what its service did next.
#[derive(Clone, Copy, Debug)]
pub struct Crash<'a> {
    pub line: Line<'a>,
    /// The time of the service's first row in [`Self::aftermath`], or the present if it has none.
    pub silent_until: Nanos,
    /// If it has, `line` is the first of them, and `silent_until` just after the last.
    pub repeats: Option<Repeats>,
}

/// The fatal lines of a crash loop.
#[derive(Clone, Copy, Debug)]
pub struct Repeats {
    pub lines: usize,
    /// The start of the selection. Trouble that was there already seems to begin then.
    pub seen_from: Nanos,
}

impl Repeats {
    /// Whether so many fatal `lines` in these `times` are a loop. For as long before, the service must have
    /// had other rows and no fatal line, which rules out a job that always ends with one.
    pub fn are_a_loop(lines: f64, times: TimeRange, [fatal_before, rows_before]: [f64; 2]) -> bool {
        let length = times.max - times.min;
        lines >= LOOP_LINES_MIN.max((length / CRASH_DELAY_MAX) as f64)
            && length >= SHUTDOWN_MAX + SILENCE_MIN
            && fatal_before == 0.0
            && rows_before >= ROWS_BEFORE_MIN
    }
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
        let ended = self.line.origin.time;
        let seen = self.repeats.map_or(ended, |it| it.seen_from.max(ended));
        (ended - SHUTDOWN_MAX..=seen + CRASH_DELAY_MAX).contains(&suspect.findings[0].onset)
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
            is_of_service: true,
            change: match self.repeats {
                Some(Repeats { lines, .. }) => Change::CrashLoops { first: last, lines },
                None => Change::FallsSilent {
                    last,
                    silence: max - min,
                },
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

//! The parameters of a request, from its URL and its form. As in Loki, those that a route does not know are ignored.

use chrono::DateTime;
use stratum_logql::{Error, Result, values};
use stratum_model::{DAY, Nanos, SECOND};
use url::form_urlencoded;

use crate::{parser::DURATION_MAX, query::Instants};

/// Loki's.
const INSTANTS_MAX: i64 = 11_000;
/// What Loki aims for, if no step is given.
const INSTANTS_DEFAULT: i64 = 250;
const LIMIT_DEFAULT: usize = 100;
const LIMIT_MAX: usize = 50_000;
/// In 2120, so that no sum of a time and two durations overflows.
const TIME_MAX: Nanos = 150 * 365 * DAY;
const MILLISECOND: Nanos = SECOND / 1000;

#[derive(Clone, Default)]
pub struct Parameters(Vec<(String, String)>);

/// `start` is not after `end`.
#[derive(Clone, Copy)]
pub struct Span {
    pub start: Nanos,
    pub end: Nanos,
}

impl Parameters {
    /// Those that were added first win.
    pub fn add(&mut self, encoded: &[u8]) {
        self.0.extend(form_urlencoded::parse(encoded).into_owned());
    }

    /// For the audit trail.
    pub fn decoded(&self) -> String {
        itertools::join(
            self.0.iter().map(|(name, value)| format!("{name}={value}")),
            " ",
        )
    }

    /// An empty one counts as missing.
    pub fn all(&self, name: &'static str) -> impl Iterator<Item = &str> {
        let named = self.0.iter().filter(move |it| it.0 == name);
        named.map(|it| it.1.as_str()).filter(|it| !it.is_empty())
    }

    pub fn get(&self, name: &'static str) -> Option<&str> {
        self.all(name).next()
    }

    pub fn query(&self) -> Result<&str> {
        (self.get("query")).ok_or_else(|| Error::invalid("the parameter `query` is missing"))
    }

    fn read<T>(
        &self,
        name: &'static str,
        expected: &str,
        read: impl Fn(&str) -> Option<T>,
    ) -> Result<Option<T>> {
        let invalid = |text| Error::Invalid(format!("`{name}` must be {expected}, not {text:?}"));
        (self
            .get(name)
            .map(|text| read(text).ok_or_else(|| invalid(text))))
        .transpose()
    }

    pub fn time(&self, name: &'static str) -> Result<Option<Nanos>> {
        let expected = "a time from 1970 to 2119, in nanoseconds, seconds or RFC 3339";
        self.read(name, expected, |text| {
            time(text).filter(|it| (0..=TIME_MAX).contains(it))
        })
    }

    fn duration(&self, name: &'static str) -> Result<Option<Nanos>> {
        self.read(name, "a positive duration of at most 50 years", |text| {
            let seconds = values::scaled(text, SECOND.into()).and_then(|it| it.try_into().ok());
            (seconds.or_else(|| values::duration(text, true)))
                .filter(|it| (1..=DURATION_MAX).contains(it))
        })
    }

    pub fn limit(&self) -> Result<usize> {
        let read = |text: &str| text.parse().ok().filter(|it| (1..=LIMIT_MAX).contains(it));
        Ok(self
            .read("limit", "from 1 to 50000", read)?
            .unwrap_or(LIMIT_DEFAULT))
    }

    pub fn is_backward(&self) -> Result<bool> {
        let read = |text: &str| {
            ["forward", "backward"]
                .iter()
                .position(|it| it.eq_ignore_ascii_case(text))
        };
        Ok(self.read("direction", "forward or backward", read)? != Some(0))
    }

    /// Whether the span depends on the present.
    pub fn is_relative(&self) -> bool {
        self.get("start").is_none() || self.get("end").is_none()
    }

    pub fn span(&self, now: Nanos, length_default: Nanos) -> Result<Span> {
        let end = self.time("end")?.unwrap_or(now);
        let length = self.duration("since")?.unwrap_or(length_default);
        let start = self.time("start")?.unwrap_or(end.min(now) - length);
        match start <= end {
            true => Ok(Span { start, end }),
            false => Err(Error::invalid("`end` is before `start`")),
        }
    }

    pub fn instants(&self, Span { start, end }: Span) -> Result<Instants> {
        let step_default = ((end - start) / INSTANTS_DEFAULT / SECOND).max(1) * SECOND;
        let step = self.duration("step")?.unwrap_or(step_default);
        if (end - start) / step > INSTANTS_MAX || step < MILLISECOND {
            let message = "a series can have 11,000 points, at least a millisecond apart: take a longer `step`";
            return Err(Error::invalid(message));
        }
        Ok(Instants {
            first: start,
            step,
            count: ((end - start) / step) as usize + 1,
        })
    }
}

/// Ten digits or fewer are seconds. So is a fraction, which counts to the nearest millisecond.
fn time(text: &str) -> Option<Nanos> {
    match text.parse::<Nanos>() {
        Ok(seconds) if text.len() <= 10 => seconds.checked_mul(SECOND),
        Ok(nanos) => Some(nanos),
        Err(_) => match values::scaled(text, 2000) {
            Some(halves) => Nanos::try_from((halves + 1) / 2)
                .ok()?
                .checked_mul(MILLISECOND),
            None => DateTime::parse_from_rfc3339(text)
                .ok()?
                .timestamp_nanos_opt(),
        },
    }
}

//! What was found, and the sentences that say so.

use std::fmt::{self, Display, Formatter};

use stratum_model::{HOUR, MINUTE, Nanos, SECOND, TimeRange};

use crate::Span;

/// Of a message that is quoted in a sentence.
const QUOTE_CHARACTERS_MAX: usize = 160;

/// A service, and the evidence against it.
#[derive(Clone, Debug)]
pub struct Suspect<'a> {
    pub service: &'a str,
    /// Comparable only with others of the same verdict.
    pub score: f64,
    /// The strongest first. Never empty.
    pub findings: Vec<Finding<'a>>,
}

/// The spans of one name in one service. Log lines outside any span have an empty name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Operation<'a> {
    pub service: &'a str,
    pub name: &'a str,
}

/// One way in which the selection differs. Its `Display` is a sentence for a person.
#[derive(Clone, Debug)]
pub struct Finding<'a> {
    pub operation: Operation<'a>,
    /// It is about the whole service, and the operation is only an example.
    pub is_of_service: bool,
    pub change: Change<'a>,
    /// The share of the operation's traces that are affected, in the selection and the baseline.
    pub shares: [f64; 2],
    pub cause: Option<Cause<'a>>,
    /// A service that had usually gone wrong earlier in the same traces.
    pub follows: Option<&'a str>,
    /// The part of the selection that it is about, if not all. All other times are then "usually".
    pub stretch: Option<TimeRange>,
    /// When it was under way.
    pub onset: Nanos,
    /// A typical affected span. For a log line outside any span, only its origin is filled in.
    pub example: Span<'a>,
}

/// Exactly the masked texts that were counted as one message.
#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    /// Those that match a pattern, and none of its exceptions.
    Like {
        pattern: String,
        exceptions: Vec<String>,
    },
    /// Those that begin so.
    Starting(String),
}

impl Message {
    /// Its pattern, or its start.
    pub fn text(&self) -> &str {
        match self {
            Self::Like { pattern: text, .. } | Self::Starting(text) => text,
        }
    }
}

/// What an operation does differently.
#[derive(Clone, Debug, PartialEq)]
pub enum Change<'a> {
    /// More time passes between its client span and the callee's server span.
    SlowCall {
        callee: &'a str,
        usual: Nanos,
        now: Nanos,
    },
    /// It takes longer, not counting its children.
    SlowWork { usual: Nanos, now: Nanos },
    /// Each of its spans makes this call so many times.
    Repeats {
        callee: Operation<'a>,
        usual: f64,
        now: f64,
    },
    /// Its spans fail, although none of their children did.
    Fails,
    /// Its client spans have no server span. The callee is known if it has only ever had one.
    Unanswered { callee: Option<&'a str> },
    /// It logs this error or warning.
    LogsError(Message),
    /// It logs errors or warnings, of which no one pattern stands out.
    LogsErrors,
    /// Outside spans, it logs so many times its usual errors or warnings. Infinite if those are none.
    Floods { factor: f64 },
    /// It no longer logs this message.
    StopsLogging(Message),
    /// It no longer makes this call.
    StopsCalling(Operation<'a>),
    /// It makes no further call after this one.
    EndsAfter(Operation<'a>),
    /// Its service logs this fatal error, and then nothing for so long.
    FallsSilent { last: Message, silence: Nanos },
    /// Its service logs so many fatal errors, after none.
    CrashLoops { first: Message, lines: usize },
}

/// What sets the affected traces apart from the service's others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause<'a> {
    Release(&'a str),
    Host(&'a str),
}

impl Display for Finding<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Operation { service, name } = self.operation;
        let (subject, unit) = match name {
            _ if self.is_of_service => (service.to_owned(), "traces"),
            "" => (service.to_owned(), "lines"),
            _ => (format!("{name} in {service}"), "traces"),
        };
        let [now, usual] = self.shares.map(percent);
        let often = format!("in {now} of its {unit}, against {usual} usually");
        match self.cause {
            Some(Cause::Release(version)) => write!(f, "Only release {version} is affected: ")?,
            Some(Cause::Host(host)) => write!(f, "Only host {host} is affected: ")?,
            None => {}
        }
        let call = |callee: &Operation| match callee.service == service {
            true => callee.name.to_owned(),
            false => format!("{} in {}", callee.name, callee.service),
        };
        match &self.change {
            Change::SlowCall {
                callee,
                usual,
                now: slow,
            } => write!(
                f,
                "{now} of calls from {service} to {callee} lose about {} between client and \
                 server, against {} usually",
                duration(*slow),
                duration(*usual)
            ),
            Change::SlowWork { usual, now: slow } => write!(
                f,
                "{subject} itself takes about {} in {now} of its traces, against {} usually",
                duration(*slow),
                duration(*usual)
            ),
            Change::Repeats {
                callee,
                usual,
                now: many,
            } => write!(
                f,
                "{subject} calls {} about {many:.0} times in {now} of its traces, against \
                 {usual:.0} usually",
                call(callee)
            ),
            Change::Fails => write!(f, "{subject} fails {often}"),
            Change::Unanswered { callee } => {
                let callee = callee.unwrap_or("its callee");
                write!(f, "{subject} does not reach {callee} {often}")
            }
            Change::LogsError(message) => write!(f, "{subject} logs “{}” {often}", quote(message)),
            Change::LogsErrors => write!(f, "{subject} logs errors or warnings {often}"),
            Change::Floods { factor } if factor.is_finite() => write!(
                f,
                "{service} logs about {factor:.0} times as many errors or warnings as usually"
            ),
            Change::Floods { .. } => {
                write!(f, "{service} logs errors or warnings, against none usually")
            }
            Change::StopsLogging(message) => {
                write!(
                    f,
                    "{subject} does not get to log “{}” {often}",
                    quote(message)
                )
            }
            Change::StopsCalling(it) => write!(f, "{subject} does not call {} {often}", call(it)),
            Change::EndsAfter(it) => {
                write!(f, "{subject} goes no further than {} {often}", call(it))
            }
            Change::CrashLoops { first, lines } => {
                write!(
                    f,
                    "{service} logs {lines} fatal errors such as “{}”",
                    quote(first)
                )
            }
            Change::FallsSilent { last, silence } => {
                let (last, silence) = (quote(last), length(*silence));
                return write!(
                    f,
                    "{service} logs “{last}”, and is then silent for {silence}."
                );
            }
        }?;
        if let Some(times) = self.stretch {
            write!(f, ", for {}", length(times.max - times.min))?;
        }
        match self.follows {
            Some(earlier) => write!(f, ". This follows trouble in {earlier}."),
            None => write!(f, "."),
        }
    }
}

fn percent(share: f64) -> String {
    let decimals = usize::from(share > 0.0 && share < 0.095);
    format!("{:.decimals$}%", share * 100.0)
}

fn duration(nanos: Nanos) -> String {
    match nanos as f64 / 1e6 {
        ms @ 1000.0.. => format!("{:.1} s", ms / 1000.0),
        ms @ 10.0.. => format!("{ms:.0} ms"),
        ms => format!("{ms:.1} ms"),
    }
}

fn length(nanos: Nanos) -> String {
    let units = [(HOUR, "hours"), (MINUTE, "minutes")];
    let unit = units.into_iter().find(|it| nanos >= 2 * it.0);
    let (unit, name) = unit.unwrap_or((SECOND, "seconds"));
    format!("{} {name}", (nanos + unit / 2) / unit)
}

fn quote(message: &Message) -> String {
    let (is_cut, message) = (matches!(message, Message::Starting(_)), message.text());
    let start = String::from_iter(
        message
            .chars()
            .take_while(|&it| it != '\n')
            .take(QUOTE_CHARACTERS_MAX),
    );
    if is_cut || start.len() < message.len() {
        start + "…"
    } else {
        start
    }
}

//! Which lines belong to the log before them: the stack traces of Java, Python, Go, Node, .NET and Ruby.
//!
//! | a line | joins |
//! |---|---|
//! | a frame, such as `\tat shop.Cart.pay(Cart.java:7)` | any line of text |
//! | an exception with a package, such as `java.io.IOException: reset` | a line with a clock or a level |
//! | `Traceback (most recent call last):`, or any other exception | a warning or an error |
//! | one that is indented or blank, and what a language puts between frames | a stack trace |
//! | what a dying program prints first, such as `panic: nil` | nothing |
//!
//! A line is judged by itself and by those before it. The rules may change from release to release, since each line
//! of a file has its own uid however it is joined.

use std::sync::LazyLock;

use regex::bytes::Regex;

use crate::{fields::without_colours, limits::LINE_BYTES_MAX};

/// A level or a clock is sought no further in a line.
const HEADER_BYTES: usize = 128;
/// Of one log. Each takes an id.
const LINES_MAX: usize = 10_000;

macro_rules! patterns {
    ($($(#[$doc:meta])* $name:ident = $($form:literal)|+;)*) => {$(
        $(#[$doc])*
        static $name: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(&format!("(?-u){}", [$($form),+].join("|"))).expect("the pattern is valid")
        });
    )*};
}

patterns! {
    SEVERE = r"(?i)\b(?:warn|warning|wrn|err|error|severe|fatal|ftl|crit|critical)\b" | r"^[WEF]\d{4}";
    LOGGED = r"\d:\d\d:\d\d" | r"(?i)\b(?:info|inf|debug|dbg|trace)\b";
    /// Of Java, Node and .NET, and then of Ruby.
    FRAME = r"^\s+at \S.*(?:\(|:\d)"
        | r"^\s+\.\.\. \d+ (?:more|common frames omitted)"
        | r"^\s*Caused by: [\w$]+\.[\w$.]+"
        | r"^\s*--- End of (?:inner exception )?stack trace"
        | r"^\s+---> \w+\."
        | r"^\s+(?:\d+: )?from \S+:\d+"
        | r"^\s*\S+:\d+:in [`'][^']*'$";
    PYTHON_FRAME = r#"^  File ".*", line \d+"#;
    GO_FRAME = r"^goroutine \d+ .*\]:$" | r"^\t\S+\.go:\d+";
    /// A function's name, and what else stands at the margin.
    GO_LINE = r#"^[^\s"(]+(?:\(\*?[^\s"()]+\)[^\s"(]+)?\([^"]*\)$"#
        | r"^[\w./-]+\.[\w.()*]+$"
        | r"^(?:created by |\[signal |runtime stack:|\.\.\.|exit status \d+$)";
    PYTHON_START = r"^Traceback \(most recent call last\):$";
    /// The exception, after its frames.
    PYTHON_END = r"^[A-Za-z_][\w.<>]*(?:: |:?$)";
    PYTHON_CHAIN = r"^During handling of the above exception" | r"^The above exception was the direct cause";
    /// Of Java and .NET.
    QUALIFIED_EXCEPTION = r"^\s*(?:[A-Za-z_][\w$]*\.)+[A-Z][\w$]*(?:Exception|Error|Throwable|Failure|Fault)[\w$]*(?:: | \(|:?$)";
    /// Of Node, of Ruby and of Python.
    EXCEPTION = r"^(?:Uncaught )?(?:\w+::)*\w*(?:Error|Exception)(?:: | \(| \[\w+\]: |:?$)"
        | r"^[A-Z]\w*(?:::\w+)+(?:: | \()"
        | r"^\S+:\d+:in [`']"
        | r"^  \+ Exception Group Traceback ";
    /// Of Java and .NET. The last is the header of .NET's console logger, whose message follows it indented.
    UNCAUGHT = r#"^Exception in thread ""# | r"^Unhandled [eE]xception[.:] " | r"^(?:warn|fail|crit): \S+\[\d+\]$";
    PYTHON_UNCAUGHT = r"^Exception (?:in thread |ignored )";
    GO_UNCAUGHT = r"^(?:panic|fatal error): ";
    INDENTED = r"^(?:\t|  )";
    /// A log whose first field is padded.
    PADDED = r"^\s*\[?(?:\d{2,4}[-/:]\d\d[-/:]|(?:TRACE|DEBUG|INFO|WARN|ERROR|FATAL)\b)";
    /// Node prints an error's members between braces, and Java any throwable as a cause.
    TRACE_LINE = r"^\}$" | r"^Caused by: ";
}

/// Whether the `line` is a frame of a stack trace, as Java, Node, .NET or Ruby write them.
pub fn is_frame(line: &str) -> bool {
    FRAME.is_match(line.as_bytes())
}

/// What the lines of the current log have been.
#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    /// There is none, or it is JSON.
    #[default]
    Closed,
    Text,
    /// With a clock or a level.
    Logged,
    /// A warning or an error.
    Severe,
    Trace,
    /// Its exception is yet to come.
    Python,
    /// Another of Python's tracebacks is to come.
    Chained,
    Go,
}

/// What a line is to the log before it.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Begins,
    Joins,
    /// It would join, but that log is as long as a line may be, or has too many lines.
    Overflows,
}

/// Judges the lines of one source in turn.
#[derive(Default)]
pub struct StackTraces {
    state: State,
    /// Of a container.
    stream: Option<&'static str>,
    /// Of the current log.
    bytes: usize,
    lines: usize,
}

impl StackTraces {
    /// Whether any line could join the current log.
    pub fn is_open(&self) -> bool {
        self.state != State::Closed
    }

    pub fn is_within_trace(&self) -> bool {
        use State::{Chained, Go, Python, Trace};
        matches!(self.state, Trace | Python | Chained | Go)
    }

    /// Whether it would be no surprise if the next line joined.
    pub fn expects_more(&self) -> bool {
        self.state == State::Severe || self.is_within_trace()
    }

    /// `line` is what the program wrote to that `stream`.
    pub fn judge(&mut self, stream: Option<&'static str>, line: &str) -> Verdict {
        let plain = without_colours(line);
        let text = plain.trim_end().as_bytes();
        let next = (stream == self.stream).then(|| self.state_if_joined(text));
        let is_full = self.bytes + line.len() >= LINE_BYTES_MAX || self.lines == LINES_MAX;
        let (verdict, state) = match next.flatten() {
            None => (Verdict::Begins, state_after_first(text)),
            Some(state) if is_full => (Verdict::Overflows, state),
            Some(state) => (Verdict::Joins, state),
        };
        (self.bytes, self.lines) = match verdict {
            Verdict::Joins => (self.bytes + 1 + line.len(), self.lines + 1),
            _ => (line.len(), 1),
        };
        (self.state, self.stream) = (state, stream);
        verdict
    }

    fn state_if_joined(&self, text: &[u8]) -> Option<State> {
        use State::*;
        let is_indented = || INDENTED.is_match(text) && !PADDED.is_match(text);
        match self.state {
            Closed => None,
            state if text.is_empty() => self.expects_more().then_some(state),
            state @ (Python | Go) if is_indented() => Some(state),
            _ if let Some(state) = state_after_frame(text) => Some(state),
            Python if PYTHON_END.is_match(text) => Some(Trace),
            Go if GO_LINE.is_match(text) => Some(Go),
            Trace if is_indented() || TRACE_LINE.is_match(text) => Some(Trace),
            Trace if PYTHON_CHAIN.is_match(text) => Some(Chained),
            Severe | Chained => state_after_exception(text),
            Logged => QUALIFIED_EXCEPTION.is_match(text).then_some(Trace),
            Text | Trace | Python | Go => None,
        }
    }
}

fn first_match<const N: usize>(text: &[u8], rules: [(&Regex, State); N]) -> Option<State> {
    (rules.iter().find(|it| it.0.is_match(text))).map(|it| it.1)
}

fn state_after_frame(text: &[u8]) -> Option<State> {
    use State::{Go, Python, Trace};
    first_match(
        text,
        [(&FRAME, Trace), (&PYTHON_FRAME, Python), (&GO_FRAME, Go)],
    )
}

fn state_after_exception(text: &[u8]) -> Option<State> {
    use State::{Python, Trace};
    first_match(
        text,
        [
            (&PYTHON_START, Python),
            (&QUALIFIED_EXCEPTION, Trace),
            (&EXCEPTION, Trace),
        ],
    )
}

fn state_after_first(text: &[u8]) -> State {
    use State::*;
    if text.starts_with(b"{") {
        return Closed;
    }
    let uncaught = [
        (&*UNCAUGHT, Trace),
        (&PYTHON_UNCAUGHT, Chained),
        (&GO_UNCAUGHT, Go),
    ];
    let header = &text[..text.len().min(HEADER_BYTES)];
    (state_after_frame(text))
        .or_else(|| state_after_exception(text))
        .or_else(|| first_match(text, uncaught))
        .or_else(|| first_match(header, [(&SEVERE, Severe), (&LOGGED, Logged)]))
        .unwrap_or(Text)
}

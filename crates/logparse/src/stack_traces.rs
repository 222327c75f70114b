//! Which lines belong to the log before them: the stack traces of Java, Python, Go, Node, .NET and Ruby.
//!
//! | a line | joins |
//! |---|---|
//! | a frame, such as `\tat shop.Cart.pay(Cart.java:7)` | any line of text |
//! | an exception with a package, such as `java.io.IOException: reset` | a line with a clock or a level |
//! | `Traceback (most recent call last):`, or any other exception | a warning or an error |
//! | an exception that is named as a level, such as `Error: no room` | an error |
//! | what heads a stack that shows no failure, such as `Stack (most recent call last):` | any line of text |
//! | one that is indented or blank, and what a language puts between frames | a stack trace |
//! | what a dying program prints first, such as `panic: nil` | nothing |
//!
//! A line is judged by itself and by those before it. The rules may change from release to release, since each line
//! of a file has its own uid however it is joined.

use std::sync::LazyLock;

use regex::bytes::Regex;
use stratum_model::Level;

use crate::{fields::without_colours, level, limits::LINE_BYTES_MAX};

/// A level or a clock is sought no further in a line.
const HEADER_BYTES: usize = 128;
/// Of one log. Each takes an id.
const LINES_MAX: usize = 10_000;
/// Of the lines of a trace that are not indented, whose halves the patterns for whole lines would miss.
const MARGIN_STARTS: [&str; 6] = [
    "Caused by: ",
    "During handling of the above exception",
    "The above exception was the direct cause",
    "Traceback (most recent call last):",
    "goroutine ",
    "created by ",
];

macro_rules! patterns {
    ($($(#[$doc:meta])* $name:ident = $($form:literal)|+;)*) => {$(
        $(#[$doc])*
        static $name: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(&format!("(?-u){}", [$($form),+].join("|"))).expect("the pattern is valid")
        });
    )*};
}

patterns! {
    /// For a line that states no level.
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
    /// Of Python's `stack_info`, and of a thread in a JVM's dump.
    DUMP_START = r"^Stack \(most recent call last\):$" | r"^\s+java\.lang\.Thread\.State: ";
    PYTHON_START = r"^Traceback \(most recent call last\):$";
    /// It is indented, and yet continues no stack.
    PYTHON_GROUP_START = r"^  \+ Exception Group Traceback ";
    /// The exception, after its frames.
    PYTHON_END = r"^[A-Za-z_][\w.<>]*(?:: |:?$)";
    PYTHON_CHAIN = r"^During handling of the above exception" | r"^The above exception was the direct cause";
    /// Of Java and .NET.
    QUALIFIED_EXCEPTION = r"^\s*(?:[A-Za-z_][\w$]*\.)+[A-Z][\w$]*(?:Exception|Error|Throwable|Failure|Fault)[\w$]*(?:: | \(|:?$)";
    /// Of Node, of Ruby and of Python.
    EXCEPTION = r"^(?:Uncaught )?(?:\w+::)*\w*(?:Error|Exception)(?:: | \(| \[\w+\]: |:?$)"
        | r"^[A-Z]\w*(?:::\w+)+(?:: | \()"
        | r"^\S+:\d+:in [`']";
    /// Of Java and .NET. The last is the header of .NET's console logger, whose message follows it indented.
    UNCAUGHT = r#"^Exception in thread ""# | r"^Unhandled [eE]xception[.:] " | r"^(?:warn|fail|crit): \S+\[\d+\]$";
    PYTHON_UNCAUGHT = r"^Exception (?:in thread |ignored )";
    RUBY_UNCAUGHT = r"^\S+:\d+:in [`'].*': .* \([A-Z][\w:]*\)$";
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
    Warning,
    Error,
    Trace,
    /// A stack that was printed on purpose.
    Dump,
    /// Its exception is yet to come.
    Python,
    /// Python's frames without `Traceback`, as a syntax error and `print_stack` have them.
    PythonFrames,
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

/// Judges the lines of one writer in turn.
#[derive(Default)]
pub struct StackTraces {
    state: State,
    /// A line of the current log has shown it to have a stack trace: any that joined, or the first of a crash.
    has_trace: bool,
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
        use State::*;
        matches!(
            self.state,
            Trace | Dump | Python | PythonFrames | Chained | Go
        )
    }

    pub fn has_trace(&self) -> bool {
        self.has_trace
    }

    /// Whether the current log's trace makes it an error.
    pub fn shows_a_failure(&self) -> bool {
        self.has_trace && self.state != State::Dump
    }

    /// Whether it would be no surprise if the next line joined.
    pub fn expects_more(&self) -> bool {
        matches!(self.state, State::Warning | State::Error) || self.is_within_trace()
    }

    /// Whether a line that begins with this `start` seems to be one that joins.
    pub fn would_continue(&self, start: &str) -> bool {
        let plain = without_colours(start);
        let text = plain.trim_end();
        let may_become = |it: &&str| it.starts_with(text) || text.starts_with(it);
        let ends_a_call = |end: &&str| GO_LINE.is_match(format!("{plain}{end}").as_bytes());
        self.state_if_joined(text.as_bytes()).is_some()
            || (self.is_within_trace() && MARGIN_STARTS.iter().any(may_become))
            || (self.state == State::Go && [")", "()"].iter().any(ends_a_call))
    }

    /// `line` is what the program wrote, and states that `level`.
    pub fn judge(&mut self, line: &str, level: Option<Level>) -> Verdict {
        let plain = without_colours(line);
        let text = plain.trim_end().as_bytes();
        let is_full = self.bytes + line.len() >= LINE_BYTES_MAX || self.lines == LINES_MAX;
        let (verdict, state) = match self.state_if_joined(text) {
            None => (Verdict::Begins, state_after_first(text, level)),
            Some(state) if is_full => (Verdict::Overflows, state),
            Some(state) => (Verdict::Joins, state),
        };
        (self.bytes, self.lines) = match verdict {
            Verdict::Joins => (self.bytes + 1 + line.len(), self.lines + 1),
            _ => (line.len(), 1),
        };
        self.state = state;
        self.has_trace = match verdict {
            Verdict::Begins => self.is_within_trace() && begins_a_crash(text),
            _ => self.has_trace || !text.is_empty(),
        };
        verdict
    }

    fn state_if_joined(&self, text: &[u8]) -> Option<State> {
        use State::*;
        let is_indented = || INDENTED.is_match(text) && !PADDED.is_match(text);
        match self.state {
            Closed => None,
            state if text.is_empty() => self.expects_more().then_some(state),
            Trace | Dump | Python | PythonFrames | Go if PYTHON_GROUP_START.is_match(text) => None,
            state @ (Dump | Python | PythonFrames | Go) if is_indented() => Some(state),
            _ if let Some(state) = state_after_frame(text) => Some(state),
            Warning | PythonFrames if begins_with_level(text) => None,
            Python | PythonFrames if PYTHON_END.is_match(text) => Some(Trace),
            Go if GO_LINE.is_match(text) => Some(Go),
            Trace if is_indented() || TRACE_LINE.is_match(text) => Some(Trace),
            Trace if PYTHON_CHAIN.is_match(text) => Some(Chained),
            Warning | Error | Chained => state_after_exception(text),
            Logged => QUALIFIED_EXCEPTION.is_match(text).then_some(Trace),
            Text | Trace | Dump | Python | PythonFrames | Go => None,
        }
    }
}

/// Whether a `line` that is neither a frame nor indented could belong to the stack trace of any language.
pub fn may_follow_frames(line: &str) -> bool {
    let plain = without_colours(line);
    let text = plain.trim_end().as_bytes();
    let forms = [&*PYTHON_END, &PYTHON_CHAIN, &GO_LINE, &TRACE_LINE];
    text.is_empty() || forms.iter().any(|it| it.is_match(text))
}

/// Such a line is an error even if its frames come later, or in the next file.
fn begins_a_crash(text: &[u8]) -> bool {
    ([&*UNCAUGHT, &PYTHON_START, &RUBY_UNCAUGHT].iter()).any(|it| it.is_match(text))
}

/// As `Error: no room` does.
fn begins_with_level(text: &[u8]) -> bool {
    let word = text.split(|it| b": ".contains(it)).next();
    (word.and_then(|it| level::of_plain_word(str::from_utf8(it).ok()?))).is_some()
}

fn first_match<const N: usize>(text: &[u8], rules: [(&Regex, State); N]) -> Option<State> {
    (rules.iter().find(|it| it.0.is_match(text))).map(|it| it.1)
}

fn state_after_frame(text: &[u8]) -> Option<State> {
    use State::{Dump, Go, PythonFrames, Trace};
    first_match(
        text,
        [
            (&FRAME, Trace),
            (&PYTHON_FRAME, PythonFrames),
            (&GO_FRAME, Go),
            (&DUMP_START, Dump),
        ],
    )
}

fn state_after_exception(text: &[u8]) -> Option<State> {
    use State::{Python, Trace};
    first_match(
        text,
        [
            (&PYTHON_START, Python),
            (&PYTHON_GROUP_START, Trace),
            (&QUALIFIED_EXCEPTION, Trace),
            (&EXCEPTION, Trace),
        ],
    )
}

fn state_after_first(text: &[u8], level: Option<Level>) -> State {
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
    let stated = level.map(|it| match it {
        Level::Error | Level::Fatal => Error,
        Level::Warn => Warning,
        _ => Logged,
    });
    (state_after_frame(text))
        .or_else(|| state_after_exception(text))
        .or_else(|| first_match(text, uncaught))
        .or(stated)
        .or_else(|| first_match(header, [(&SEVERE, Warning), (&LOGGED, Logged)]))
        .unwrap_or(Text)
}

//! A finding as an answer gives it, with a search that shows it.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Signal;
use stratum_patterns::ANY_WORD;
use stratum_search::{format_time, spell_pattern, spell_pattern_start, spell_value};
use stratum_suspects::{
    Cause, Change, ERROR_WORDS, Finding, MESSAGE_BYTES_MAX, Message, Origin, has_error_word,
};

use super::rows::UNNAMED;

#[derive(Serialize, JsonSchema)]
pub struct Evidence {
    /// `slow_call`, `slow_operation`, `repeated_call`, `error`, `stopped`, `crash`, `release` or `host`.
    kind: &'static str,
    reason: String,
    /// A search of `signal` that shows it.
    query: String,
    signal: &'static str,
    /// If it is about only a part of the selection: its start, and its end, which is not included.
    from: Option<String>,
    to: Option<String>,
    /// A trace and a span that show it.
    trace_id: Option<String>,
    span_id: Option<String>,
}

pub fn evidence(finding: &Finding) -> Evidence {
    let service = format!("service:{}", spell_value(finding.operation.service));
    let spans_of = |it: stratum_suspects::Operation| {
        let name = match it.name {
            UNNAMED => "-name:*".to_owned(),
            name => format!("name:{}", spell_value(name)),
        };
        format!("service:{} {name}", spell_value(it.service))
    };
    let own_spans = match finding.is_of_service {
        true => service.clone(),
        false => spans_of(finding.operation),
    };
    // The example is the median of the slow spans, so most of those are above half of it.
    let slow = format!(
        "{own_spans} duration>{}ms",
        finding.example.duration / 2_000_000
    );
    let logs_of = |message: &Message, are_errors| {
        let texts = match message {
            Message::Like {
                pattern,
                exceptions,
            } => spell_pattern(pattern, exceptions),
            Message::Starting(start) => spell_pattern_start(start),
        };
        format!("{service} {} {texts}", levels(message.text(), are_errors))
    };
    let (mut kind, signal, mut query) = match &finding.change {
        Change::SlowCall { .. } => ("slow_call", Signal::Spans, slow),
        Change::SlowWork { .. } => ("slow_operation", Signal::Spans, slow),
        Change::Repeats { callee, .. } => ("repeated_call", Signal::Spans, spans_of(*callee)),
        Change::Fails => ("error", Signal::Spans, format!("{own_spans} status:error")),
        Change::LogsError(message) => ("error", Signal::Logs, logs_of(message, true)),
        Change::LogsErrors | Change::Floods { .. } => {
            ("error", Signal::Logs, format!("{service} {}", any_error()))
        }
        Change::Unanswered { .. } | Change::EndsAfter(_) => ("stopped", Signal::Spans, own_spans),
        Change::StopsLogging(message) => ("stopped", Signal::Logs, logs_of(message, false)),
        Change::StopsCalling(callee) => ("stopped", Signal::Spans, spans_of(*callee)),
        Change::FallsSilent { .. } | Change::CrashLoops { .. } => {
            ("crash", Signal::Logs, format!("{service} level:fatal"))
        }
    };
    // What has stopped would not be found on the release or the host that stopped it.
    if let Some(cause) = finding.cause {
        let (name, field, value) = match cause {
            Cause::Release(version) => ("release", "resource.service.version", version),
            Cause::Host(host) => ("host", "host", host),
        };
        if !["stopped", "repeated_call"].contains(&kind) {
            query += &format!(" {field}:{}", spell_value(value));
        }
        kind = name;
    }
    let Origin {
        trace_id, span_id, ..
    } = finding.example.origin;
    Evidence {
        kind,
        reason: finding.to_string(),
        query,
        signal: signal.name(),
        from: finding.stretch.map(|it| format_time(it.min)),
        to: finding.stretch.map(|it| format_time(it.max + 1)),
        trace_id: trace_id.map(str::to_owned),
        span_id: span_id.map(str::to_owned),
    }
}

/// The term that parts a pattern's errors and warnings from its other lines, and finds either.
fn levels(pattern: &str, are_errors: bool) -> String {
    match (has_error_word(pattern), are_errors) {
        (true, true) => "-level<warn".to_owned(),
        (true, false) => "level<warn".to_owned(),
        (false, true) if pattern.contains(ANY_WORD) => any_error(),
        (false, true) => "level>=warn".to_owned(),
        (false, false) => "-level>=warn".to_owned(),
    }
}

/// A line without a level is judged by the words of its start.
fn any_error() -> String {
    let (before, words) = (MESSAGE_BYTES_MAX - 1, ERROR_WORDS.join("|"));
    let has_word = format!("(?s)^(.{{0,{before}}}[^A-Za-z])?({words})([^A-Za-z]|$)");
    format!("(level>=warn OR -level:* pattern:/{has_word}/)")
}

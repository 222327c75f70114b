//! A finding as an answer gives it, with a search that shows it.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Signal;
use stratum_search::{spell_pattern, spell_value};
use stratum_suspects::{Cause, Change, Finding, Origin};

#[derive(Serialize, JsonSchema)]
pub struct Evidence<'t> {
    /// `slow_call`, `slow_operation`, `repeated_call`, `error`, `stopped`, `release` or `host`.
    kind: &'static str,
    reason: String,
    /// A search of `signal` that shows it.
    query: String,
    signal: &'static str,
    /// A trace and a span that show it.
    trace_id: Option<&'t str>,
    span_id: Option<&'t str>,
}

pub fn evidence<'t>(finding: &Finding<'t>) -> Evidence<'t> {
    let service = format!("service:{}", spell_value(finding.operation.service));
    let spans_of = |it: stratum_suspects::Operation| {
        format!(
            "service:{} name:{}",
            spell_value(it.service),
            spell_value(it.name)
        )
    };
    let own_spans = spans_of(finding.operation);
    // The example is the median of the slow spans, so most of those are above half of it.
    let slow = format!(
        "{own_spans} duration>{}ms",
        finding.example.duration / 2_000_000
    );
    let logs_of = |pattern: &str| format!("{service} {}", spell_pattern(pattern, &[]));
    let (mut kind, signal, mut query) = match &finding.change {
        Change::SlowCall { .. } => ("slow_call", Signal::Spans, slow),
        Change::SlowWork { .. } => ("slow_operation", Signal::Spans, slow),
        Change::Repeats { callee, .. } => ("repeated_call", Signal::Spans, spans_of(*callee)),
        Change::Fails => ("error", Signal::Spans, format!("{own_spans} status:error")),
        Change::LogsError(pattern) => ("error", Signal::Logs, logs_of(pattern)),
        // A line without a level is judged by its words.
        Change::LogsErrors => {
            let words = stratum_suspects::ERROR_WORDS.join(" OR ");
            (
                "error",
                Signal::Logs,
                format!("{service} (level>=warn OR -level:* ({words}))"),
            )
        }
        Change::Unanswered { .. } | Change::EndsAfter(_) => ("stopped", Signal::Spans, own_spans),
        Change::StopsLogging(pattern) => ("stopped", Signal::Logs, logs_of(pattern)),
        Change::StopsCalling(callee) => ("stopped", Signal::Spans, spans_of(*callee)),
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
        trace_id,
        span_id,
    }
}

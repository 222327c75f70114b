//! `/suspects`: which services most likely caused what happened in the selected range.
//!
//! This module reads a sample of whole traces from the selection and from the baseline, as
//! `trace_sample` chooses it, and `stratum-suspects` judges them.

use arrow::{
    array::{Array, AsArray, RecordBatch, StringViewArray},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use axum::response::Response;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_model::{Nanos, SECOND, Signal, TimeRange};
use stratum_plan::{
    AttributeMap, Extraction, Fixed, Measure, Output, Predicate, Scalar, ScanRequest,
};
use stratum_search::{spell_pattern, spell_value};
use stratum_suspects::{Cause, Change, Finding, Focus, Line, Origin, Span};
use tokio::sync::Semaphore;

use super::{
    context::{Route, SearchContext},
    samples::Baseline,
};
use crate::{
    failure::Failure,
    trace_sample::{self, Windows},
};

/// Of the selection. The baseline may have three times as many.
const RETURNED_ROWS_MAX: f64 = 120e3;
/// Exporters send in batches, so a newer trace may still lack spans, and would seem broken.
const IN_FLIGHT: Nanos = 15 * SECOND;
/// A search that matches in more services than this does not narrow the traces.
const FOCUS_SERVICES_MAX: usize = 20;

/// Each holds up to 200 MB and a core for about a second, so further ones wait.
static COMPARISONS: Semaphore = Semaphore::const_new(3);

#[derive(Deserialize, JsonSchema)]
pub(super) struct SuspectsRequest {
    #[serde(flatten)]
    baseline: Baseline,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct SuspectsReply<'t> {
    /// Best first. Empty if nothing stands out.
    suspects: Vec<SuspectReply<'t>>,
    selection: Compared,
    baseline: Compared,
    /// Only some of the traces were compared, each of them whole.
    sampled: bool,
    /// If not empty, only the traces that pass through these were compared.
    services: Vec<&'t str>,
}

#[derive(Serialize, JsonSchema)]
struct Compared {
    /// A log line outside any trace counts as one.
    traces: usize,
}

#[derive(Serialize, JsonSchema)]
struct SuspectReply<'t> {
    service: &'t str,
    #[serde(flatten)]
    strongest: Evidence<'t>,
    /// Weaker evidence against the same service.
    more: Vec<Evidence<'t>>,
}

#[derive(Serialize, JsonSchema)]
struct Evidence<'t> {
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

impl Route for SuspectsRequest {
    type Reply = SuspectsReply<'static>;
    const PATH: &str = "/api/v1/search/suspects";
    const SUMMARY: &str =
        "The services that most likely caused what happened in the range, by whole traces";
    const EXAMPLE: &str = r#"{"from": "now-5m"}"#;
    const RESOLVES_ITSELF: bool = true;

    async fn answer(self, mut context: SearchContext) -> Result<Response, Failure> {
        context.end_now_unless_told();
        let selected = context.times;
        let around = self.baseline.around(&context)?;
        context.resolve(selected).await?;
        let focus = context.scan(focus_request(&context)).await?;

        // A caller who selects the last few seconds has no use for an empty answer.
        let in_flight = IN_FLIGHT.min((selected.max - selected.min) / 4);
        let settled = TimeRange::until(context.now - in_flight);
        let sides = [&[selected][..], &around.without(selected)].map(|ranges| {
            let ranges = ranges.iter().map(|it| it.intersection(settled));
            ranges.filter(|it| !it.is_empty()).collect::<Vec<_>>()
        });
        let sample = Sample::choose(&mut context, &sides).await?;
        // Traces that are half read would look broken, so a preview names nobody.
        let (signals, permit) = match context.is_preview() || sample.windows.is_empty() {
            true => (Vec::new(), None),
            false => (Signal::ALL.to_vec(), Some(COMPARISONS.acquire().await)),
        };
        let requests = signals
            .iter()
            .map(|&signal| sample.request(signal))
            .collect();
        let tables = context.scan_all(requests).await?;

        context
            .respond_after(move |context| {
                let _permit = permit;
                let focus: Vec<_> = match focus.num_rows() {
                    0..=FOCUS_SERVICES_MAX => {
                        focus.column(0).as_string_view().iter().flatten().collect()
                    }
                    _ => Vec::new(),
                };
                let of = |signal| {
                    tables
                        .iter()
                        .zip(&signals)
                        .filter(move |it| *it.1 == signal)
                        .map(|it| it.0)
                };
                let spans: Vec<_> = of(Signal::Spans).flat_map(spans).collect();
                let lines: Vec<_> = of(Signal::Logs).flat_map(lines).collect();
                let verdict = stratum_suspects::find(
                    &spans,
                    &lines,
                    &sample.windows,
                    selected,
                    Focus {
                        services: &focus,
                        selected: None,
                    },
                );
                let suspects = verdict.suspects.iter().map(|suspect| SuspectReply {
                    service: suspect.service,
                    strongest: evidence(&suspect.findings[0]),
                    more: suspect.findings[1..].iter().map(evidence).collect(),
                });
                context.respond(SuspectsReply {
                    suspects: suspects.collect(),
                    selection: Compared {
                        traces: verdict.selected,
                    },
                    baseline: Compared {
                        traces: verdict.baseline,
                    },
                    sampled: sample.is_partial,
                    services: focus.clone(),
                })
            })
            .await
    }
}

/// The services in which the search matches. A search for errors or slow spans must not pick the
/// traces themselves, or the baseline would be as sick as the selection.
fn focus_request(context: &SearchContext) -> ScanRequest {
    let is_everything = *context.search.predicate() == Predicate::TRUE;
    let output = Output::Groups {
        keys: vec![Fixed::Service.into()],
        measures: vec![Measure::CountRows],
    };
    let mut request = context
        .search
        .request(context.times, output)
        .limited_to(FOCUS_SERVICES_MAX + 1);
    if is_everything {
        request.predicate = Predicate::FALSE;
    }
    request
}

/// Which rows to compare.
struct Sample {
    /// In order, and apart from each other.
    windows: Vec<TimeRange>,
    /// Of the traces in them. One for both sides, so that a trace that crosses over stays whole.
    share: f64,
    is_partial: bool,
}

impl Sample {
    async fn choose(
        context: &mut SearchContext,
        sides: &[Vec<TimeRange>; 2],
    ) -> Result<Self, Failure> {
        let Some(around) = sides.iter().flatten().copied().reduce(TimeRange::hull) else {
            return Ok(Self {
                windows: Vec::new(),
                share: 1.0,
                is_partial: false,
            });
        };
        let counts = context
            .scan_all(Signal::ALL.map(|it| trace_sample::count(it, around)).into())
            .await?;
        let [selection, baseline] = sides
            .each_ref()
            .map(|side| Windows::new(side, around, &counts));
        // A long baseline may cost three times the rows before it thins the selection.
        let share = (RETURNED_ROWS_MAX / selection.rows.max(baseline.rows / 3.0)).min(1.0);
        let is_partial = share.min(selection.share).min(baseline.share) < 1.0;
        let windows = trace_sample::joined([selection.times, baseline.times].concat());
        Ok(Self {
            windows,
            share,
            is_partial,
        })
    }

    /// [`origins`] reads the first columns, and [`spans`] or [`lines`] the rest.
    fn request(&self, signal: Signal) -> ScanRequest {
        let mut columns: Vec<Scalar> = [
            Fixed::Time,
            Fixed::Service,
            Fixed::Host,
            Fixed::TraceId,
            Fixed::SpanId,
        ]
        .map(Scalar::from)
        .into();
        columns.push(Scalar::attribute(AttributeMap::Resource, "service.version"));
        columns.push(Fixed::severity(signal).into());
        columns.extend(match signal {
            Signal::Logs => vec![Scalar::from(Fixed::Body).extract(Extraction::Pattern)],
            Signal::Spans => [Fixed::Name, Fixed::ParentSpanId, Fixed::Duration]
                .map(Scalar::from)
                .into(),
        });
        let times = self
            .windows
            .iter()
            .copied()
            .reduce(TimeRange::hull)
            .unwrap_or(TimeRange::EMPTY);
        let predicate = Predicate::all([
            trace_sample::within(&self.windows),
            trace_sample::share_of_traces(signal, self.share),
        ]);
        ScanRequest::new(signal, times, predicate, Output::Rows(columns))
    }
}

fn text(table: &RecordBatch, column: usize, row: usize) -> Option<&str> {
    let texts: &StringViewArray = table.column(column).as_string_view();
    texts.is_valid(row).then(|| texts.value(row))
}

fn origins(table: &RecordBatch) -> impl Iterator<Item = (usize, Origin<'_>)> {
    let times = table
        .column(0)
        .as_primitive::<TimestampNanosecondType>()
        .values();
    times.iter().enumerate().map(|(row, &time)| {
        let [service, host, trace_id, span_id, version] =
            [1, 2, 3, 4, 5].map(|it| text(table, it, row));
        (
            row,
            Origin {
                time,
                service: service.unwrap_or_default(),
                host,
                version,
                trace_id,
                span_id,
            },
        )
    })
}

fn spans(table: &RecordBatch) -> impl Iterator<Item = Span<'_>> {
    origins(table).map(|(row, origin)| Span {
        origin,
        failed: text(table, 6, row) == Some("ERROR"),
        name: text(table, 7, row).unwrap_or("(unnamed)"),
        parent_span_id: text(table, 8, row),
        duration: table.column(9).as_primitive::<Int64Type>().value(row),
    })
}

fn lines(table: &RecordBatch) -> impl Iterator<Item = Line<'_>> {
    origins(table).map(|(row, origin)| Line {
        origin,
        is_error: text(table, 6, row).map(|level| ["WARN", "ERROR", "FATAL"].contains(&level)),
        pattern: text(table, 7, row).unwrap_or_default(),
    })
}

fn evidence<'t>(finding: &Finding<'t>) -> Evidence<'t> {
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
    let logs_of = |pattern| format!("{service} {}", spell_pattern(pattern, &[]));
    let (mut kind, signal, mut query) = match &finding.change {
        Change::SlowCall { .. } => ("slow_call", Signal::Spans, slow),
        Change::SlowWork { .. } => ("slow_operation", Signal::Spans, slow),
        Change::Repeats { callee, .. } => ("repeated_call", Signal::Spans, spans_of(*callee)),
        Change::Fails => ("error", Signal::Spans, format!("{own_spans} status:error")),
        Change::LogsError(pattern) => ("error", Signal::Logs, logs_of(pattern)),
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

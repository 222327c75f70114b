//! What a comparison asks of rows, and the answers as `stratum-suspects` takes them.

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use stratum_model::{Expiry, Nanos, Signal};
use stratum_plan::{AttributeMap, Extraction, Fixed, Measure, Output, Predicate, Scalar};
use stratum_suspects::{Line, Origin, Span};

pub use crate::search::samples::text;

/// Stands for the name of a span that has none.
pub const UNNAMED: &str = "(unnamed)";
/// The column of logs that says whether they are listed, if any can be.
const IS_LISTED: usize = 8;

/// [`origins`] reads the first columns, and [`spans`] or [`lines`] the rest. `listed` passes the logs
/// that are selected though they have no trace.
pub fn columns(signal: Signal, listed: Option<&Predicate>) -> Vec<Scalar> {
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
        Signal::Spans => {
            let is_server = Predicate::In(Fixed::Kind.into(), vec!["SERVER".into()]);
            let fixed = [Fixed::Name, Fixed::ParentSpanId, Fixed::Duration].map(Scalar::from);
            [&fixed[..], &[Scalar::Test(is_server.into())]].concat()
        }
    });
    let listed = listed.filter(|_| signal == Signal::Logs);
    columns.extend(listed.map(|it| Scalar::Test(it.clone().into())));
    columns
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

pub fn spans(table: &RecordBatch) -> impl Iterator<Item = Span<'_>> {
    let durations = table.column(9).as_primitive::<Int64Type>().iter();
    (origins(table).zip(durations)).map(|((row, origin), duration)| Span {
        origin,
        failed: text(table, 6, row) == Some("ERROR"),
        name: text(table, 7, row).unwrap_or(UNNAMED),
        parent_span_id: text(table, 8, row),
        // Without the span, its caller would seem unanswered and its children lost.
        duration: duration.unwrap_or(0),
        is_server: is_true(table, 10, row),
    })
}

/// `hidden` are the logs that retention rules hide.
pub fn lines<'t>(table: &'t RecordBatch, hidden: &[Expiry]) -> impl Iterator<Item = Line<'t>> {
    origins(table).map(move |(row, origin)| {
        let level = text(table, 6, row);
        let own = (hidden.iter()).filter(|it| it.selector.matches(origin.service, level));
        Line {
            origin,
            level,
            is_error: level.map(|level| ["WARN", "ERROR", "FATAL"].contains(&level)),
            pattern: text(table, 7, row).unwrap_or_default(),
            is_listed: is_true(table, IS_LISTED, row),
            kept_from: own.map(|it| it.before).max().unwrap_or(Nanos::MIN),
        }
    })
}

/// False too if the table has no such test.
fn is_true(table: &RecordBatch, column: usize, row: usize) -> bool {
    let tests = table.columns().get(column);
    let tests = tests.and_then(|it| it.as_boolean_opt());
    tests.is_some_and(|it| it.is_valid(row) && it.value(row))
}

/// `None` stands for all.
pub fn of_services(services: Option<&[String]>) -> Predicate {
    match services {
        None => Predicate::TRUE,
        Some([]) => Predicate::FALSE,
        Some(names) => Predicate::In(
            Fixed::Service.into(),
            names.iter().map(|it| it.as_str().into()).collect(),
        ),
    }
}

/// The rows of each group.
pub fn count(keys: impl IntoIterator<Item = Scalar>) -> Output {
    Output::Groups {
        keys: keys.into_iter().collect(),
        measures: vec![Measure::CountRows],
    }
}

/// Of the answer to a [`count`].
pub fn counts_in(table: &RecordBatch) -> &[i64] {
    let counts = table.column(table.num_columns() - 1);
    counts.as_primitive::<Int64Type>().values()
}

/// Their sum.
pub fn count_in(table: &RecordBatch) -> f64 {
    counts_in(table).iter().sum::<i64>() as f64
}

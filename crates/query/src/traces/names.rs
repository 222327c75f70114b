//! The names of services and of their operations.

use std::collections::BTreeSet;

use arrow::array::AsArray;
use stratum_format::bytes_as_text;
use stratum_model::{
    Origin, Signal, SpanKind, TimeRange, UNKNOWN_SERVICE, Value, attribute, kubernetes_service,
};
use stratum_plan::{
    AttributeMap, Fixed, Output, Predicate, SERVICE_BYTES_MAX, Scalar, ScanRequest, SortKey,
};
use stratum_scan::Result;

use crate::session::{Session, Table};

pub(crate) async fn services(session: &Session) -> Result<Vec<String>> {
    let table = session
        .answer(distinct(Predicate::TRUE, &[Fixed::Service]))
        .await?;
    let names = BTreeSet::from_iter(texts(&table, 0).map(shown_service));
    Ok(names.into_iter().map(str::to_owned).collect())
}

/// What Jaeger's API calls a service. An empty name could not be asked for there: it means any.
pub fn shown_service(name: &str) -> &str {
    if name.is_empty() {
        UNKNOWN_SERVICE
    } else {
        name
    }
}

/// The same of a span as it was sent, by the rule that fills the column `service`.
pub fn service_of(origin: &Origin) -> String {
    let name = match attribute(&origin.resource, "service.name") {
        None | Some(Value::Empty) => kubernetes_service(&origin.resource)
            .unwrap_or_default()
            .to_owned(),
        Some(Value::Bytes(name)) if let Some(name) = bytes_as_text(name) => name.to_owned(),
        Some(name) => name.to_text(),
    };
    shown_service(&name).to_owned()
}

pub(super) fn is_of_service(shown: &str) -> Predicate {
    match shown {
        UNKNOWN_SERVICE => Predicate::In(Fixed::Service.into(), vec!["".into(), shown.into()]),
        // A trace shows the whole name, which the resource has. The column has only its start.
        _ if shown.len() > SERVICE_BYTES_MAX => {
            let start = &shown[..shown.floor_char_boundary(SERVICE_BYTES_MAX)];
            let whole = Scalar::attribute(AttributeMap::Resource, "service.name");
            Predicate::all([
                Predicate::equals(Fixed::Service, start),
                Predicate::equals(whole, shown),
            ])
        }
        _ => Predicate::equals(Fixed::Service, shown),
    }
}

pub(crate) async fn operations(
    session: &Session,
    service: &str,
) -> Result<Vec<(String, SpanKind)>> {
    let table = session
        .answer(distinct(
            is_of_service(service),
            &[Fixed::Name, Fixed::Kind],
        ))
        .await?;
    let kinds = texts(&table, 1).map(|kind| SpanKind::from_name(kind).unwrap_or_default());
    Ok(texts(&table, 0).map(str::to_owned).zip(kinds).collect())
}

/// Each combination of these columns that a matching span has, in order.
fn distinct(predicate: Predicate, columns: &[Fixed]) -> ScanRequest {
    let keys = columns.iter().map(|&column| column.into()).collect();
    let output = Output::Groups {
        keys,
        measures: Vec::new(),
    };
    ScanRequest::new(Signal::Spans, TimeRange::ALL, predicate, output)
        .ordered_by((0..columns.len()).map(SortKey::ascending))
}

pub(super) fn texts(table: &Table, column: usize) -> impl Iterator<Item = &str> {
    table
        .batches
        .iter()
        .flat_map(move |batch| batch.column(column).as_string_view())
        .map(Option::unwrap_or_default)
}

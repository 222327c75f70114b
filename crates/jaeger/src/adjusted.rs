//! Makes a span fit the schema of Jaeger's UI, which refuses some of what OTLP allows.

use std::sync::Arc;

use stratum_model::{Attributes, SpanId, StoredSpan, TraceId, Value};

/// Where version 3 has a span's warnings.
const WARNINGS: &str = "@jaeger@warnings";

/// An attribute without a value gets the empty text, which the older routes show too. A link without
/// valid ids is counted among the dropped ones.
pub fn adjust((origin, span): &mut StoredSpan) {
    let links = span.links.len();
    span.links.retain(|it| {
        TraceId::from_bytes(&it.trace_id).is_some() && SpanId::from_bytes(&it.span_id).is_some()
    });
    span.dropped_links = (span.dropped_links).saturating_add((links - span.links.len()) as u32);

    let of_events = span.events.iter_mut().map(|it| &mut it.attributes);
    let of_links = span.links.iter_mut().map(|it| &mut it.attributes);
    (of_events.chain(of_links).chain([&mut span.attributes])).for_each(fill_all);
    // Many spans share it, so it is copied only if it must be.
    let mut of_origin = origin.resource.iter().chain(&origin.scope_attributes);
    if of_origin.any(|(_, value)| has_empty(value)) {
        let origin = Arc::make_mut(origin);
        fill_all(&mut origin.resource);
        fill_all(&mut origin.scope_attributes);
    }
}

pub fn with_warnings(span: &StoredSpan, warnings: Vec<String>) -> StoredSpan {
    let mut span = span.clone();
    if !warnings.is_empty() {
        let texts = warnings.into_iter().map(|it| Value::Text(it.into()));
        (span.1.attributes).push((WARNINGS.into(), Value::Array(texts.collect())));
    }
    span
}

fn has_empty(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.iter().any(has_empty),
        Value::Map(entries) => entries.iter().any(|(_, value)| has_empty(value)),
        other => matches!(other, Value::Empty),
    }
}

fn fill_all(attributes: &mut Attributes) {
    attributes.iter_mut().for_each(|(_, value)| fill(value));
}

fn fill(value: &mut Value) {
    match value {
        Value::Empty => *value = "".into(),
        Value::Array(items) => items.iter_mut().for_each(fill),
        Value::Map(entries) => fill_all(entries),
        _ => {}
    }
}

//! OpenTelemetry traces of Stratum's own work.
//!
//! 1. A client's request is traced if its `traceparent` header says so, or else by chance
//!    ([`request`]). Its span is then the current one, in the sense of the `tracing` crate.
//! 2. [`span!`] makes a child of the current span. With none it makes nothing, so a request that is
//!    not traced pays only for looking.
//! 3. A call to another node or to a worker carries [`traceparent`], and the other side goes on
//!    from that ([`continued`]).
//! 4. A span that ends is encoded as OTLP, and given to the process's sink (`export`).

mod export;

use std::collections::HashMap;

use opentelemetry::propagation::TextMapPropagator;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use tracing::Span;
use tracing_opentelemetry::OpenTelemetrySpanExt;

pub use self::export::{Sink, export_to, forward, layer};

/// The `tracing` target of the spans that are exported.
pub const TARGET: &str = "telemetry";
/// The header of W3C's Trace Context.
pub const TRACEPARENT: &str = "traceparent";

/// A child of the current span, if there is one. It takes a name, and fields as `tracing` does.
#[macro_export]
macro_rules! span {
    ($($name_and_fields:tt)+) => {
        if ::tracing::Span::current().is_disabled() {
            ::tracing::Span::none()
        } else {
            ::tracing::info_span!(target: $crate::TARGET, $($name_and_fields)+)
        }
    };
}

/// The span of a client's request. It is none unless the request is to be traced.
pub fn request(name: impl FnOnce() -> String, traceparent: Option<&str>) -> Span {
    if traceparent.is_none() && rand::random_bool(export::share()) {
        return server_span(&name());
    }
    continued(name, traceparent)
}

/// The span of work that another process has asked for. It is none unless that one is tracing.
pub fn continued(name: impl FnOnce() -> String, traceparent: Option<&str>) -> Span {
    let is_sampled = |text: &&str| {
        let flags = text.split('-').nth(3).map(|it| u8::from_str_radix(it, 16));
        matches!(flags, Some(Ok(flags)) if flags & 1 == 1)
    };
    let Some(traceparent) = traceparent.filter(is_sampled) else {
        return Span::none();
    };
    let span = server_span(&name());
    let headers = HashMap::from([(TRACEPARENT.to_owned(), traceparent.to_owned())]);
    // It fails only if this process exports nothing.
    let _ = span.set_parent(TraceContextPropagator::new().extract(&headers));
    span
}

/// What another process needs to go on from this span, unless it is none.
pub fn traceparent(span: &Span) -> Option<String> {
    span.id()?;
    let mut headers = HashMap::new();
    TraceContextPropagator::new().inject_context(&span.context(), &mut headers);
    headers.remove(TRACEPARENT)
}

/// Marks the span as failed.
pub fn fail(span: &Span, why: impl std::fmt::Display) {
    if !span.is_disabled() {
        span.set_status(opentelemetry::trace::Status::error(format!(
            "{:.1000}",
            why.to_string()
        )));
    }
}

/// Gives the span an attribute for each count.
pub fn add_counts(span: &Span, counts: Vec<(String, usize)>) {
    for (name, count) in counts {
        span.set_attribute(name, count as i64);
    }
}

fn server_span(name: &str) -> Span {
    tracing::info_span!(target: TARGET, parent: None, "request", otel.name = name, otel.kind = "server")
}

//! From the spans of `tracing` to OTLP's bytes.

use std::{fmt, sync::OnceLock, time::Duration};

use opentelemetry::{Context, KeyValue, trace::TracerProvider};
use opentelemetry_proto::{
    tonic::trace::v1::TracesData,
    transform::{
        common::tonic::ResourceAttributesWithSchema,
        trace::tonic::group_spans_by_resource_and_scope,
    },
};
use opentelemetry_sdk::{
    Resource,
    error::OTelSdkResult,
    trace::{Sampler, SdkTracerProvider, Span, SpanData, SpanProcessor},
};
use prost::Message;
use tracing::{Level, Subscriber};
use tracing_subscriber::{
    Layer, Registry, filter::Targets, layer::SubscriberExt, registry::LookupSpan,
};

use crate::TARGET;

/// Takes the body of an OTLP export request. Two of those, end to end, are one again.
pub type Sink = Box<dyn Fn(&[u8]) + Send + Sync>;

/// The process's sink, and the share of requests to trace.
static EXPORT: OnceLock<(Sink, f64)> = OnceLock::new();

/// For the process's one subscriber. `instance` tells it from others of its `service`.
pub fn layer<S>(service: &'static str, instance: String, share: f64, sink: Sink) -> impl Layer<S>
where
    S: Subscriber + for<'a> LookupSpan<'a>,
{
    EXPORT.get_or_init(|| (sink, share));
    let resource = Resource::builder_empty()
        .with_service_name(service)
        .with_attribute(KeyValue::new("service.instance.id", instance));
    let provider = SdkTracerProvider::builder()
        // Only what is to be traced has spans at all.
        .with_sampler(Sampler::AlwaysOn)
        .with_span_processor(Encoder((&resource.build()).into()));
    tracing_opentelemetry::layer()
        .with_tracer(provider.build().tracer("stratum"))
        .with_location(false)
        .with_threads(false)
        .with_target(false)
        .with_context_activation(false)
        .with_filter(Targets::new().with_target(TARGET, Level::INFO))
}

/// Gives this process's sink what another's was given.
pub fn forward(spans: &[u8]) {
    if let Some((sink, _)) = EXPORT.get() {
        sink(spans);
    }
}

/// Makes [`layer`] the process's only subscriber, unless it has one.
pub fn export_to(service: &'static str, sink: Sink) {
    if EXPORT.get().is_none() {
        let layer = layer(service, std::process::id().to_string(), 0.0, sink);
        let _ = tracing::subscriber::set_global_default(Registry::default().with(layer));
    }
}

pub(crate) fn share() -> f64 {
    EXPORT.get().map_or(0.0, |(_, share)| *share)
}

struct Encoder(ResourceAttributesWithSchema);

impl SpanProcessor for Encoder {
    fn on_start(&self, _: &mut Span, _: &Context) {}

    fn on_end(&self, span: SpanData) {
        let resource_spans = group_spans_by_resource_and_scope(vec![span], &self.0);
        forward(&TracesData { resource_spans }.encode_to_vec());
    }

    fn force_flush(&self) -> OTelSdkResult {
        Ok(())
    }

    fn shutdown_with_timeout(&self, _: Duration) -> OTelSdkResult {
        Ok(())
    }
}

impl fmt::Debug for Encoder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Encoder")
    }
}

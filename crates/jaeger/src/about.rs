//! Jaeger's API, for the OpenAPI description.

use serde_json::{Map, Value};
use stratum_http::openapi::Operation;

use super::{
    dependencies::Dependency,
    operation::Operation as SpanName,
    reply::{Envelope, JaegerFailureBody},
    summaries::Summaries,
    trace_json::{JaegerSpan, JaegerTrace},
    v3,
};

type Traces = Envelope<Vec<JaegerTrace<Vec<JaegerSpan<'static>>>>>;

#[derive(schemars::JsonSchema)]
#[expect(
    dead_code,
    reason = "the reply is written piece by piece, and never held as this"
)]
struct OtlpTraces {
    /// OTLP's `TracesData`, in its JSON form.
    result: Map<String, Value>,
}

const SERVICE: &str = "The resource's `service.name`.";
const KIND: &str = "Only those of this kind, such as `server`.";
const DURATION: &str = "Such as `1.5s` or `200ms`.";
const RAW: &str =
    "Keeps attributes without a value and links without ids, which Jaeger's UI refuses.";
const SHORTENED: &str = "How many traces have only their earliest spans, so that the answer fits.";
const LIMIT: &str = "How many traces, at most. The default is 100.";

fn answers<'o, 's, T: schemars::JsonSchema>(
    it: &'o mut Operation<'s>,
    summary: &str,
) -> &'o mut Operation<'s> {
    it.summary(summary)
        .gives::<T>()
        .gives_header::<u64>(
            "Stratum-Snapshot",
            "The version of the store that was read.",
        )
        .gives_header::<u64>("Stratum-Requests", "Requests to the bucket.")
        .gives_header::<u64>("Stratum-Bytes-Read", "Bytes from the bucket.")
        .gives_header::<bool>(
            "Stratum-Stale",
            "Present if the node could not confirm that its snapshot is the newest.",
        )
        .fails_with::<JaegerFailureBody>()
}

fn by_id(it: &mut Operation) {
    it.in_path(
        "id",
        "4bf92f3577b34da6a3ce929d0e0e4736",
        "Up to 32 hex digits.",
    );
}

pub fn services(it: &mut Operation) {
    answers::<Envelope<Vec<String>>>(it, "The services that have spans");
}

pub fn operation_names(it: &mut Operation) {
    answers::<Envelope<Vec<String>>>(it, "The names of a service's spans")
        .in_path("service", "checkout", SERVICE);
}

pub fn operations(it: &mut Operation) {
    answers::<Envelope<Vec<SpanName>>>(it, "The names and kinds of a service's spans")
        .required("service", "checkout", SERVICE)
        .optional::<String>("spanKind", KIND);
}

pub fn search(it: &mut Operation) {
    answers::<Traces>(
        it,
        "The newest traces in which one span meets every condition",
    )
    .gives_header::<u64>("Stratum-Shortened", SHORTENED)
    .optional::<String>("service", SERVICE)
    .optional::<String>("operation", "The span's name.")
    .optional::<Vec<String>>(
        "tag",
        "`key:value`, of the span, its resource or one of its events. `error:true` means status ERROR.",
    )
    .optional::<String>("tags", "The same, as one JSON object.")
    .optional::<i64>("start", "The earliest start, in microseconds since 1970.")
    .optional::<i64>("end", "The latest start, in microseconds since 1970.")
    .optional::<String>(
        "lookback",
        "How far back to look if there is no `start`. The default is `2d`.",
    )
    .optional::<String>("minDuration", DURATION)
    .optional::<String>("maxDuration", DURATION)
    .optional::<usize>("limit", LIMIT)
    .optional::<Vec<String>>("traceID", "Up to 32 traces by id, in place of a search.");
}

pub fn trace(it: &mut Operation) {
    by_id(answers::<Traces>(it, "A whole trace"));
}

pub fn dependencies(it: &mut Operation) {
    answers::<Envelope<Vec<Dependency>>>(it, "How often each service called each")
        .optional::<bool>("details", "Adds each link's errors and mean duration.")
        .optional::<bool>(
            "sample",
            "Allows an estimate, of a range that has over 500,000 spans.",
        )
        .optional::<i64>("endTs", "Milliseconds since 1970. The default is now.")
        .optional::<i64>("lookback", "Milliseconds. The default is a day.")
        .optional::<String>("service", "Only calls from or to this one.");
}

pub fn services_v3(it: &mut Operation) {
    answers::<v3::Services>(it, "The services that have spans");
}

pub fn operations_v3(it: &mut Operation) {
    answers::<v3::Operations>(it, "The names and kinds of a service's spans")
        .required("service", "checkout", SERVICE)
        .optional::<String>("span_kind", KIND);
}

pub fn search_v3(it: &mut Operation) {
    by_query(
        answers::<OtlpTraces>(
            it,
            "The newest traces in which one span meets every condition, as OTLP",
        )
        .gives_header::<u64>("Stratum-Shortened", SHORTENED)
        .optional::<bool>("query.raw_traces", RAW),
    );
}

pub fn summaries(it: &mut Operation) {
    by_query(answers::<Summaries>(
        it,
        "The same traces, each as its root and its counts of spans",
    ));
}

/// Each name may also be in camel case, as in `query.startTimeMin`.
fn by_query(it: &mut Operation) {
    it.required(
        "query.start_time_min",
        "2020-01-01T00:00:00Z",
        "The earliest start.",
    )
    .required(
        "query.start_time_max",
        "2200-01-01T00:00:00Z",
        "The latest start.",
    )
    .optional::<String>("query.service_name", SERVICE)
    .optional::<String>("query.operation_name", "The span's name.")
    .optional::<String>("query.duration_min", DURATION)
    .optional::<String>("query.duration_max", DURATION)
    .optional::<String>(
        "query.attributes",
        "A JSON object of tags that the span must have.",
    )
    .optional::<usize>("query.search_depth", LIMIT)
    .optional::<usize>(
        "query.num_traces",
        "The older name of `query.search_depth`.",
    );
}

pub fn trace_v3(it: &mut Operation) {
    by_id(answers::<OtlpTraces>(it, "A whole trace as OTLP").optional::<bool>("raw_traces", RAW));
}

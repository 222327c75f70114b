//! OTLP's messages as a table of JSON names, field numbers and types, from which JSON is turned
//! into protobuf.

use opentelemetry_proto::tonic::{
    logs::v1::SeverityNumber,
    trace::v1::{span::SpanKind, status::StatusCode},
};
use stratum_model::Signal;

use self::Type::{
    Base64, Bool, Double, Enum, Fixed32, Fixed64, Hex, Int64, Message, Repeated, Text, Uint32,
};

pub enum Type {
    Text,
    Hex,
    Base64,
    Bool,
    Int64,
    Uint32,
    Fixed32,
    Fixed64,
    Double,
    /// Knows the number of each name.
    Enum(fn(&str) -> Option<i32>),
    Message(&'static Schema),
    Repeated(&'static Type),
}

impl Type {
    /// Whether it is OTLP's `AnyValue`.
    pub fn is_value(&self) -> bool {
        matches!(self, Message(schema) if std::ptr::eq(*schema, &VALUE))
    }
}

pub struct Schema(pub &'static [(&'static str, u32, Type)]);

pub fn request(signal: Signal) -> &'static Schema {
    match signal {
        Signal::Logs => &LOGS_REQUEST,
        Signal::Spans => &SPANS_REQUEST,
    }
}

/// A resource's group, a scope's group and a record.
pub fn nesting(signal: Signal) -> [&'static Schema; 3] {
    match signal {
        Signal::Logs => [&RESOURCE_LOGS, &SCOPE_LOGS, &LOG],
        Signal::Spans => [&RESOURCE_SPANS, &SCOPE_SPANS, &SPAN],
    }
}

static LOGS_REQUEST: Schema = Schema(&[("resourceLogs", 1, Repeated(&Message(&RESOURCE_LOGS)))]);

static RESOURCE_LOGS: Schema = Schema(&[
    ("resource", 1, Message(&RESOURCE)),
    ("scopeLogs", 2, Repeated(&Message(&SCOPE_LOGS))),
    ("schemaUrl", 3, Text),
]);

static SCOPE_LOGS: Schema = Schema(&[
    ("scope", 1, Message(&SCOPE)),
    ("logRecords", 2, Repeated(&Message(&LOG))),
    ("schemaUrl", 3, Text),
]);

static LOG: Schema = Schema(&[
    ("timeUnixNano", 1, Fixed64),
    (
        "severityNumber",
        2,
        Enum(|name| SeverityNumber::from_str_name(name).map(i32::from)),
    ),
    ("severityText", 3, Text),
    ("body", 5, Message(&VALUE)),
    ("attributes", 6, Repeated(&ATTRIBUTE)),
    ("droppedAttributesCount", 7, Uint32),
    ("flags", 8, Fixed32),
    ("traceId", 9, Hex),
    ("spanId", 10, Hex),
    ("observedTimeUnixNano", 11, Fixed64),
    ("eventName", 12, Text),
]);

static SPANS_REQUEST: Schema = Schema(&[("resourceSpans", 1, Repeated(&Message(&RESOURCE_SPANS)))]);

static RESOURCE_SPANS: Schema = Schema(&[
    ("resource", 1, Message(&RESOURCE)),
    ("scopeSpans", 2, Repeated(&Message(&SCOPE_SPANS))),
    ("schemaUrl", 3, Text),
]);

static SCOPE_SPANS: Schema = Schema(&[
    ("scope", 1, Message(&SCOPE)),
    ("spans", 2, Repeated(&Message(&SPAN))),
    ("schemaUrl", 3, Text),
]);

static SPAN: Schema = Schema(&[
    ("traceId", 1, Hex),
    ("spanId", 2, Hex),
    ("traceState", 3, Text),
    ("parentSpanId", 4, Hex),
    ("name", 5, Text),
    (
        "kind",
        6,
        Enum(|name| SpanKind::from_str_name(name).map(i32::from)),
    ),
    ("startTimeUnixNano", 7, Fixed64),
    ("endTimeUnixNano", 8, Fixed64),
    ("attributes", 9, Repeated(&ATTRIBUTE)),
    ("droppedAttributesCount", 10, Uint32),
    ("events", 11, Repeated(&Message(&EVENT))),
    ("droppedEventsCount", 12, Uint32),
    ("links", 13, Repeated(&Message(&LINK))),
    ("droppedLinksCount", 14, Uint32),
    ("status", 15, Message(&STATUS)),
    ("flags", 16, Fixed32),
]);

static EVENT: Schema = Schema(&[
    ("timeUnixNano", 1, Fixed64),
    ("name", 2, Text),
    ("attributes", 3, Repeated(&ATTRIBUTE)),
    ("droppedAttributesCount", 4, Uint32),
]);

static LINK: Schema = Schema(&[
    ("traceId", 1, Hex),
    ("spanId", 2, Hex),
    ("traceState", 3, Text),
    ("attributes", 4, Repeated(&ATTRIBUTE)),
    ("droppedAttributesCount", 5, Uint32),
    ("flags", 6, Fixed32),
]);

static STATUS: Schema = Schema(&[
    ("message", 2, Text),
    (
        "code",
        3,
        Enum(|name| StatusCode::from_str_name(name).map(i32::from)),
    ),
]);

static RESOURCE: Schema = Schema(&[
    ("attributes", 1, Repeated(&ATTRIBUTE)),
    ("droppedAttributesCount", 2, Uint32),
    ("entityRefs", 3, Repeated(&Message(&ENTITY_REF))),
]);

static ENTITY_REF: Schema = Schema(&[
    ("schemaUrl", 1, Text),
    ("type", 2, Text),
    ("idKeys", 3, Repeated(&Text)),
    ("descriptionKeys", 4, Repeated(&Text)),
]);

static SCOPE: Schema = Schema(&[
    ("name", 1, Text),
    ("version", 2, Text),
    ("attributes", 3, Repeated(&ATTRIBUTE)),
    ("droppedAttributesCount", 4, Uint32),
]);

static ATTRIBUTE: Type = Message(&Schema(&[("key", 1, Text), ("value", 2, Message(&VALUE))]));

/// Two fields of [`VALUE`], which is the only message with an [`Int64`].
pub const AS_TEXT: (u32, &Type) = (1, &Text);
pub const AS_DOUBLE: (u32, &Type) = (4, &Double);

static VALUE: Schema = Schema(&[
    ("stringValue", 1, Text),
    ("boolValue", 2, Bool),
    ("intValue", 3, Int64),
    ("doubleValue", 4, Double),
    (
        "arrayValue",
        5,
        Message(&Schema(&[("values", 1, Repeated(&Message(&VALUE)))])),
    ),
    (
        "kvlistValue",
        6,
        Message(&Schema(&[("values", 1, Repeated(&ATTRIBUTE))])),
    ),
    ("bytesValue", 7, Base64),
]);

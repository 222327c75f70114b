//! What a name in a query stands for.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Signal;
use stratum_plan::{AttributeMap, Fixed, Scalar};

use crate::parser::is_plain_name;

/// Where a row keeps a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    Column,
    Attributes,
    Resource,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Field<'a> {
    Column(Fixed),
    Attribute(&'a str),
    Resource(&'a str),
    /// Whoever searches seldom knows which of the two holds a key.
    Either(&'a str),
}

/// The columns of a search's rows, between `time` and the two maps.
pub(crate) fn columns(signal: Signal) -> &'static [Fixed] {
    use Fixed::*;
    match signal {
        Signal::Logs => &[Service, Host, Level, Body, TraceId, SpanId],
        Signal::Spans => &[
            Service,
            Host,
            Name,
            Kind,
            Status,
            Duration,
            TraceId,
            SpanId,
            ParentSpanId,
        ],
    }
}

impl<'a> Field<'a> {
    pub fn named(signal: Signal, name: &'a str) -> Self {
        let column = match (signal, name) {
            (_, "service.name") => "service",
            (_, "host.name") => "host",
            (Signal::Spans, "duration") => "duration_ns",
            // So that `level:error` still means failures when the same query is turned on spans.
            (Signal::Spans, "level") => "status",
            _ => name,
        };
        let column = columns(signal)
            .iter()
            .find(|known| known.name() == column)
            .map(|&column| Self::Column(column));
        column
            .or_else(|| name.strip_prefix("attributes.").map(Self::Attribute))
            .or_else(|| name.strip_prefix("resource.").map(Self::Resource))
            .unwrap_or(Self::Either(name))
    }

    /// Each place where its value may be.
    pub fn places(self) -> Vec<Scalar> {
        match self {
            Self::Column(column) => vec![column.into()],
            Self::Attribute(key) => vec![Scalar::attribute(AttributeMap::Attributes, key)],
            Self::Resource(key) => vec![Scalar::attribute(AttributeMap::Resource, key)],
            Self::Either(key) => [Self::Attribute(key), Self::Resource(key)]
                .map(Self::places)
                .concat(),
        }
    }

    /// The same place under another key.
    pub fn with_key(self, key: &str) -> Field<'_> {
        match self {
            Self::Column(column) => Field::Column(column),
            Self::Attribute(_) => Field::Attribute(key),
            Self::Resource(_) => Field::Resource(key),
            Self::Either(_) => Field::Either(key),
        }
    }

    pub fn key(self) -> &'a str {
        match self {
            Self::Column(column) => column.name(),
            Self::Attribute(key) | Self::Resource(key) | Self::Either(key) => key,
        }
    }
}

/// What to type for a key: the key alone, unless that would mean something else, or both maps have
/// it.
pub(crate) fn spell(signal: Signal, source: Source, key: &str, is_in_both: bool) -> String {
    let is_ambiguous = is_in_both || Field::named(signal, key) != Field::Either(key);
    let name = match source {
        Source::Attributes if is_ambiguous => format!("attributes.{key}"),
        Source::Resource if is_ambiguous => format!("resource.{key}"),
        _ => key.to_owned(),
    };
    if is_plain_name(&name) {
        name
    } else {
        format!("\"{}\"", name.replace('\\', r"\\").replace('"', "\\\""))
    }
}

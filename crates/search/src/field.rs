//! What a name in a query stands for.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Signal;

use crate::{literal, parser::is_plain_name};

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
    Column(&'static str),
    Attribute(&'a str),
    Resource(&'a str),
    /// Whoever searches seldom knows which of the two holds a key.
    Either(&'a str),
}

/// The columns of a search's rows, between `time` and the two maps.
pub(crate) fn columns(signal: Signal) -> &'static [&'static str] {
    match signal {
        Signal::Logs => &["service", "host", "level", "body", "trace_id", "span_id"],
        Signal::Spans => &[
            "service",
            "host",
            "name",
            "kind",
            "status",
            "duration_ns",
            "trace_id",
            "span_id",
            "parent_span_id",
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
            .find(|&&known| known == column)
            .map(|column| Self::Column(column));
        column
            .or_else(|| name.strip_prefix("attributes.").map(Self::Attribute))
            .or_else(|| name.strip_prefix("resource.").map(Self::Resource))
            .unwrap_or(Self::Either(name))
    }

    /// The SQL for each place where its value may be.
    pub fn places(self) -> Vec<String> {
        match self {
            Self::Column(name) => vec![name.to_owned()],
            Self::Attribute(key) => vec![format!("attributes[{}]", literal::text(key))],
            Self::Resource(key) => vec![format!("resource[{}]", literal::text(key))],
            Self::Either(key) => [Self::Attribute(key), Self::Resource(key)]
                .map(Self::places)
                .concat(),
        }
    }

    /// The same place under another key.
    pub fn with_key(self, key: &str) -> Field<'_> {
        match self {
            Self::Column(name) => Field::Column(name),
            Self::Attribute(_) => Field::Attribute(key),
            Self::Resource(_) => Field::Resource(key),
            Self::Either(_) => Field::Either(key),
        }
    }

    pub fn key(self) -> &'a str {
        match self {
            Self::Column(name) => name,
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

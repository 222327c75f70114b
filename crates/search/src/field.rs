//! What a name in a query stands for.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::{Nanos, Signal};
use stratum_plan::{AttributeMap, Extraction, Fixed, Scalar};

use crate::{parser::is_plain_name, quantity, spell::quote};

/// Where a row keeps a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    Column,
    Attributes,
    Resource,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Field<'a> {
    Column(Fixed),
    Attribute(&'a str),
    Resource(&'a str),
    /// Whoever searches seldom knows which of the two holds a key.
    Either(&'a str),
    /// The masked text of this column.
    Pattern(Fixed),
    /// After `stats`, a key that is a masked text already. This column stands for it.
    Masked(Fixed),
    /// One that a `parse` step has named.
    Parsed(&'a str, &'a Scalar),
    /// After `parse json` or `parse logfmt`, a key may also be in the text, in these formats.
    Anywhere(Prefix, &'a str, Fixed, &'a [Extraction]),
}

/// What is typed before a key to pick a map. In a text it is the start of the key's path.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Prefix {
    None,
    Attributes,
    Resource,
}

/// The fields that a step can name: the stored ones, and those that earlier steps have parsed.
#[derive(Clone, Debug)]
pub(crate) struct Names {
    pub signal: Signal,
    pub parsed: Vec<(String, Scalar)>,
    /// Each with an empty key.
    formats: Vec<Extraction>,
}

impl Names {
    pub fn new(signal: Signal) -> Self {
        Self {
            signal,
            parsed: Vec::new(),
            formats: Vec::new(),
        }
    }

    /// Each field is the group of its regular expression.
    pub fn parse(&mut self, fields: Vec<(String, String)>) {
        for (name, regex) in fields {
            self.parsed.retain(|(other, _)| *other != name);
            self.parsed.push((
                name,
                Scalar::from(text_column(self.signal)).extract(Extraction::Regex(regex)),
            ));
        }
    }

    /// Every key of this format becomes a field.
    pub fn parse_any(&mut self, format: fn(String) -> Extraction) {
        let format = format(String::new());
        if !self.formats.contains(&format) {
            self.formats.push(format);
        }
    }

    pub fn is_parsed(&self, name: &str) -> bool {
        self.parsed.iter().any(|(parsed, _)| parsed == name)
    }

    /// The length of the unit that a field's numbers are in, if that is known.
    pub fn unit(&self, name: &str) -> Option<Nanos> {
        quantity::unit_of(self.field(name).key())
    }

    pub fn field<'a>(&'a self, name: &'a str) -> Field<'a> {
        let parsed = self.parsed.iter().find(|(parsed, _)| parsed == name);
        let (prefix, key) = match (parsed, Field::named(self.signal, name)) {
            (Some((_, value)), _) => return Field::Parsed(name, value),
            (None, field) if self.formats.is_empty() => return field,
            (None, Field::Either(_) | Field::Pattern(_)) => (Prefix::None, name),
            (None, Field::Attribute(key)) => (Prefix::Attributes, key),
            (None, Field::Resource(key)) => (Prefix::Resource, key),
            (None, column) => return column,
        };
        Field::Anywhere(prefix, key, text_column(self.signal), &self.formats)
    }

    /// From the first place that has it. Here `time` is a name too.
    pub fn value(&self, name: &str) -> Scalar {
        let field = self.field(name);
        let places = field.places().into_iter();
        let places = Vec::from_iter(places.flat_map(|it| field.stored_in(it)));
        match &places[..] {
            _ if name == "time" && !matches!(field, Field::Parsed(..)) => Fixed::Time.into(),
            [only] => only.clone(),
            places => Scalar::Coalesce(places.to_vec()),
        }
    }
}

pub(crate) fn whole_service_name() -> Scalar {
    Scalar::attribute(AttributeMap::Resource, "service.name")
}

/// What a word is looked for in, and a `parse` reads.
pub(crate) fn text_column(signal: Signal) -> Fixed {
    if signal == Signal::Logs {
        Fixed::Body
    } else {
        Fixed::Name
    }
}

/// Of either signal.
pub(crate) fn is_column(name: &str) -> bool {
    Signal::ALL
        .into_iter()
        .any(|signal| matches!(Field::named(signal, name), Field::Column(_)))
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
            (_, "pattern") => return Self::Pattern(text_column(signal)),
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
            Self::Column(column) | Self::Masked(column) => vec![column.into()],
            Self::Attribute(key) => vec![Scalar::attribute(AttributeMap::Attributes, key)],
            Self::Resource("service.name") => vec![Fixed::Service.into()],
            Self::Resource(key) => vec![Scalar::attribute(AttributeMap::Resource, key)],
            Self::Either(key) => [Self::Attribute(key), Self::Resource(key)]
                .map(Self::places)
                .concat(),
            Self::Pattern(column) => vec![Scalar::from(column).extract(Extraction::Pattern)],
            Self::Parsed(_, value) => vec![value.clone()],
            Self::Anywhere(prefix, key, column, formats) => {
                let (path, stored) = match prefix {
                    Prefix::None if key == "pattern" => (key.to_owned(), Self::Pattern(column)),
                    Prefix::None => (key.to_owned(), Self::Either(key)),
                    Prefix::Attributes => (format!("attributes.{key}"), Self::Attribute(key)),
                    Prefix::Resource => (format!("resource.{key}"), Self::Resource(key)),
                };
                let in_text = formats
                    .iter()
                    .filter_map(|format| Extraction::named(format.name(), &[&path]));
                let in_text = in_text.map(|it| Scalar::from(column).extract(it));
                in_text.chain(stored.places()).collect()
            }
        }
    }

    /// What holds its value for one of its [`Self::places`]: the first of these that is not NULL. The
    /// column of services has only the start of a long name, and a default for one without a value.
    pub fn stored_in(self, place: Scalar) -> Vec<Scalar> {
        match place.is(Fixed::Service) && !matches!(self, Self::Column(_)) {
            true => vec![whole_service_name(), place],
            false => vec![place],
        }
    }

    /// The same place under another key, if it has keys.
    pub fn with_key<'k>(self, key: &'k str) -> Option<Field<'k>>
    where
        'a: 'k,
    {
        match self {
            Self::Column(_) | Self::Pattern(_) | Self::Masked(_) | Self::Parsed(..) => None,
            Self::Attribute(_) => Some(Field::Attribute(key)),
            Self::Resource(_) => Some(Field::Resource(key)),
            Self::Either(_) => Some(Field::Either(key)),
            Self::Anywhere(prefix, _, column, formats) => {
                Some(Field::Anywhere(prefix, key, column, formats))
            }
        }
    }

    pub fn key(self) -> &'a str {
        match self {
            Self::Column(column) | Self::Pattern(column) | Self::Masked(column) => column.name(),
            Self::Parsed(key, _) | Self::Anywhere(_, key, ..) => key,
            Self::Attribute(key) | Self::Resource(key) | Self::Either(key) => key,
        }
    }
}

/// What to type for a key: the key alone, unless that would mean something else, or both maps have
/// it.
pub(crate) fn spell(signal: Signal, source: Source, key: &str, is_in_both: bool) -> String {
    let is_ambiguous = is_in_both
        || ["in_trace", "under"].contains(&key)
        || Field::named(signal, key) != Field::Either(key);
    let name = match source {
        Source::Attributes if is_ambiguous => format!("attributes.{key}"),
        Source::Resource if is_ambiguous => format!("resource.{key}"),
        _ => key.to_owned(),
    };
    if is_plain_name(&name) {
        name
    } else {
        quote(&name)
    }
}

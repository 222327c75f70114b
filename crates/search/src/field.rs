//! What a name in a query stands for.
//!
//! A row may have a name in several places, such as its attributes and its resource. A filter tests
//! each ([`Field::any_place`], [`Field::any_member`]), and `/values` lists each ([`Field::all_values`]).
//! A step that needs one value takes the first ([`Field::value`]). For all three alike, a key that
//! `parse` finds in the text hides the stored places.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::{Nanos, Signal};
use stratum_plan::{
    AttributeMap, Column, EVERY_KEY, Extraction, Fixed, MemberTest, Members, Predicate, Scalar,
    table::SCOPE_ATTRIBUTES,
};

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
    /// Whoever searches seldom knows which of the two holds a key. The name may also be that of a
    /// [`minor_column`], or lead into a column of JSON.
    Either(Signal, &'a str),
    /// The masked text of this column.
    Pattern(Fixed),
    /// After `stats`, a key that is a masked text already. This column stands for it.
    Masked(Fixed),
    /// One that a `parse` step has named.
    Parsed(&'a str, &'a Scalar),
    /// A value that may be a list: a key after `stats`, or a parsed one that hides a column.
    Grouped(&'a str, &'a Scalar),
    /// After `parse json` or `parse logfmt`, a key may also be in the text, in these formats.
    Anywhere(Prefix, &'a str, Formats<'a>),
    /// There, the name of a column. It stands for the column only where the text lacks that key.
    Shadowed(Fixed, &'a str, Formats<'a>),
}

/// The formats whose every key is a field of a row's text. Each has an empty key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Formats<'a> {
    pub signal: Signal,
    all: &'a [Extraction],
}

impl Formats<'_> {
    /// What each has under a key.
    fn places(self, key: &str) -> Vec<Scalar> {
        let of_key = |format: &Extraction| Extraction::named(format.name(), &[key]);
        let in_text = |it| Scalar::from(text_column(self.signal)).extract(it);
        self.all.iter().filter_map(of_key).map(in_text).collect()
    }

    /// The first of those.
    pub fn value(self, key: &str) -> Scalar {
        first_of(self.places(key))
    }

    pub fn has_json(self) -> bool {
        self.all.iter().any(|it| matches!(it, Extraction::Json(_)))
    }

    /// All that a path leads to, through any lists on its way.
    fn members(self, path: &str) -> Option<Members> {
        (self.has_json()).then(|| Members::new(text_column(self.signal).into(), path))
    }

    /// Those of the key's [value](Self::value), where that is a list.
    fn items(self, key: &str) -> Option<Members> {
        (self.has_json()).then(|| Members::new(self.value(key), ""))
    }

    /// As [`Self::places`], but a list of one is its member.
    fn choices(self, key: &str) -> Vec<Scalar> {
        let items = self.items(key).map(Scalar::Member);
        items.into_iter().chain(self.places(key)).collect()
    }

    /// Those, and then what the path leads to through lists.
    fn all_choices(self, path: &str) -> Vec<Scalar> {
        let in_lists = self.members(path).map(Scalar::Member);
        self.choices(path).into_iter().chain(in_lists).collect()
    }

    /// Passes the rows for which one of [`Self::all_choices`] is not NULL.
    fn has(self, path: &str) -> Predicate {
        let in_lists = (self.members(path)).map(|it| Predicate::HasMember(it, MemberTest::Exists));
        let own = Predicate::Exists(self.value(path));
        Predicate::any([own].into_iter().chain(in_lists))
    }
}

/// What is typed before a key to pick a map. In a text it is the start of the key's path.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Prefix {
    None,
    Attributes,
    Resource,
}

impl Prefix {
    /// The key as a path in a text, and as a stored field.
    fn readings(self, signal: Signal, key: &str) -> (String, Field<'_>) {
        match self {
            Self::None if key == "pattern" => (key.to_owned(), Field::Pattern(text_column(signal))),
            Self::None => (key.to_owned(), Field::Either(signal, key)),
            Self::Attributes => (format!("attributes.{key}"), Field::Attribute(key)),
            Self::Resource => (format!("resource.{key}"), Field::Resource(key)),
        }
    }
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
        let formats = Formats {
            signal: self.signal,
            all: &self.formats,
        };
        let (prefix, key) = match (parsed, Field::named(self.signal, name)) {
            (Some((_, value)), _) => return Field::Parsed(name, value),
            (None, field) if self.formats.is_empty() => return field,
            (None, Field::Either(..) | Field::Pattern(_)) => (Prefix::None, name),
            (None, Field::Attribute(key)) => (Prefix::Attributes, key),
            (None, Field::Resource(key)) => (Prefix::Resource, key),
            // A span's duration is an integer, and what is parsed is text.
            (None, Field::Column(column)) if column != Fixed::Duration => {
                return Field::Shadowed(column, name, formats);
            }
            (None, column) => return column,
        };
        Field::Anywhere(prefix, key, formats)
    }

    /// What `fields` shows for it, and `sort` goes by. There the name of a map also stands for all of that, in the last place.
    pub fn shown_value(&self, name: &str) -> Scalar {
        let maps = [AttributeMap::Attributes, AttributeMap::Resource].into_iter();
        let whole = maps.filter(|it| it.name() == name && !self.is_parsed(name));
        let whole = whole.map(|it| Scalar::Column(Column::Whole(it)).extract(Extraction::AsJson));
        first_of([self.value(name)].into_iter().chain(whole).collect())
    }

    /// From the first place that has it. Here `time` is a name too.
    pub fn value(&self, name: &str) -> Scalar {
        match self.field(name) {
            field if name == "time" && !matches!(field, Field::Parsed(..)) => Fixed::Time.into(),
            field => field.value(),
        }
    }
}

fn first_of(mut choices: Vec<Scalar>) -> Scalar {
    match choices.len() {
        1 => choices.remove(0),
        _ => Scalar::Coalesce(choices),
    }
}

/// Whether it is a log's level: as it is stored, or as it was parsed.
pub(crate) fn is_level(value: &Scalar) -> bool {
    value.is(Fixed::Level)
        || matches!(value, Scalar::Coalesce(choices) if choices.iter().any(is_level))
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

/// The main columns of a search's rows, between `time` and the two maps.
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

/// Those that follow the two maps. An attribute may well have the name of one.
pub(crate) fn minor_columns(signal: Signal) -> impl Iterator<Item = Scalar> {
    let stored = stored_minor_columns(signal).map(Scalar::from);
    stored.chain([Scalar::scope_attributes()])
}

fn stored_minor_columns(signal: Signal) -> impl Iterator<Item = Fixed> {
    let all = Fixed::of(signal).iter().copied();
    all.filter(move |it| *it != Fixed::Time && !it.is_internal() && !columns(signal).contains(it))
}

pub(crate) fn minor_column(signal: Signal, name: &str) -> Option<Scalar> {
    let stored = stored_minor_columns(signal).find(|it| it.name() == name);
    (stored.map(Scalar::from)).or_else(|| (name == SCOPE_ATTRIBUTES).then(Scalar::scope_attributes))
}

fn minor_column_as_text(signal: Signal, name: &str) -> Option<Scalar> {
    minor_column(signal, name).map(|it| match it {
        text if text.data_type().is_string() => text,
        other => Scalar::Text(other.into()),
    })
}

/// Where a name leads into a column of JSON.
fn members_of_columns(signal: Signal, name: &str) -> Vec<Members> {
    let within = |column: Fixed, path: &str| Members::new(column.into(), path);
    let with_attributes = |column, path| {
        vec![
            within(column, path),
            within(column, &format!("attributes.{path}")),
        ]
    };
    match (signal, name.split_once('.')) {
        (_, Some((SCOPE_ATTRIBUTES, path))) => vec![Members::new(Scalar::scope_attributes(), path)],
        (Signal::Logs, Some(("body", path))) => vec![within(Fixed::Body, path)],
        (Signal::Spans, Some(("events", path))) => with_attributes(Fixed::Events, path),
        (Signal::Spans, Some(("links", path))) => with_attributes(Fixed::Links, path),
        // OpenTelemetry records an exception as an event.
        (Signal::Spans, Some(("exception", _))) => {
            vec![within(Fixed::Events, &format!("attributes.{name}"))]
        }
        _ => Vec::new(),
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
            .unwrap_or(Self::Either(signal, name))
    }

    /// Passes the rows in which any value of its own passes the `test`.
    pub fn any_place(self, test: &dyn Fn(Scalar) -> Predicate) -> Predicate {
        let stored = self.unless_hidden(|stored| stored.any_place(test));
        Predicate::any(self.places().into_iter().map(test).chain(stored))
    }

    /// Passes those in which any of its members does.
    pub fn any_member(self, test: &MemberTest) -> Predicate {
        let has = |members| Predicate::HasMember(members, test.clone());
        let stored = self.unless_hidden(|stored| stored.any_member(test));
        Predicate::any(self.members().into_iter().map(has).chain(stored))
    }

    pub fn may_be_list(self) -> bool {
        self.any_member(&MemberTest::Exists) != Predicate::FALSE
    }

    /// Passes the rows in which a filter would look into a value that is a list. In logfmt it is only a text.
    pub fn opens_lists(self) -> Predicate {
        match self {
            Self::Anywhere(prefix, key, formats) if !formats.has_json() => {
                let (path, _) = prefix.readings(formats.signal, key);
                Predicate::NotTrue(formats.has(&path).into())
            }
            _ => Predicate::TRUE,
        }
    }

    /// Of a key that may be in the text: the `test` of the stored field, in the rows whose text lacks it.
    pub fn unless_hidden(self, test: impl FnOnce(Field) -> Predicate) -> Option<Predicate> {
        let Self::Anywhere(prefix, key, formats) = self else {
            return None;
        };
        let (path, stored) = prefix.readings(formats.signal, key);
        let test = Some(test(stored)).filter(|it| *it != Predicate::FALSE)?;
        let is_shown = Predicate::NotTrue(formats.has(&path).into());
        Some(Predicate::all([test, is_shown]))
    }

    /// Each place where its value may be, but for those that the text may hide.
    fn places(self) -> Vec<Scalar> {
        match self {
            Self::Column(column) | Self::Masked(column) => vec![column.into()],
            Self::Attribute(key) => vec![Scalar::attribute(AttributeMap::Attributes, key)],
            Self::Resource("service.name") => vec![Fixed::Service.into()],
            Self::Resource(key) => vec![Scalar::attribute(AttributeMap::Resource, key)],
            Self::Either(signal, key) => {
                let column = minor_column_as_text(signal, key);
                let maps = [Self::Attribute(key), Self::Resource(key)].map(Self::places);
                column.into_iter().chain(maps.concat()).collect()
            }
            Self::Pattern(column) => vec![Scalar::from(column).extract(Extraction::Pattern)],
            Self::Parsed(_, value) | Self::Grouped(_, value) => vec![value.clone()],
            Self::Anywhere(prefix, key, formats) => {
                formats.places(&prefix.readings(formats.signal, key).0)
            }
            Self::Shadowed(..) => vec![self.value()],
        }
    }

    /// Likewise, each place within a list or a map where it may have values.
    fn members(self) -> Vec<Members> {
        match self {
            // As a path, that key would stand for all.
            _ if self.key() == EVERY_KEY => Vec::new(),
            Self::Resource("service.name" | "host.name") => Vec::new(),
            Self::Attribute(key) => vec![Members::of_map(AttributeMap::Attributes, key)],
            Self::Resource(key) => vec![Members::of_map(AttributeMap::Resource, key)],
            Self::Either(signal, key) => {
                let maps = [Self::Attribute(key), Self::Resource(key)].map(Self::members);
                [maps.concat(), members_of_columns(signal, key)].concat()
            }
            Self::Grouped(_, value) => vec![Members::new(value.clone(), "")],
            Self::Anywhere(prefix, key, formats) => {
                let (path, _) = prefix.readings(formats.signal, key);
                let parsed = [formats.members(&path), formats.items(&path)];
                parsed.into_iter().flatten().collect()
            }
            Self::Shadowed(_, key, formats) => Vec::from_iter(formats.items(key)),
            Self::Column(_) | Self::Pattern(_) | Self::Masked(_) | Self::Parsed(..) => Vec::new(),
        }
    }

    /// Its one value, from the first place that has any. A list of one is its member.
    pub fn value(self) -> Scalar {
        first_of(self.choices())
    }

    /// What it has in all its places: one value if they agree, and otherwise a list.
    pub fn all_values(self) -> Scalar {
        match self {
            Self::Attribute(_) | Self::Resource(_) | Self::Either(..) => {
                let members = self.members().into_iter().map(Scalar::Member);
                let own = self.places().into_iter().map(|it| self.stored_in(it));
                Scalar::Union(members.chain(own.map(first_of)).collect())
            }
            Self::Anywhere(prefix, key, formats) => {
                let (path, stored) = prefix.readings(formats.signal, key);
                first_of(vec![
                    Scalar::Union(formats.all_choices(&path)),
                    stored.all_values(),
                ])
            }
            _ => self.value(),
        }
    }

    fn choices(self) -> Vec<Scalar> {
        match self {
            // What a program has named itself comes before a column that happens to have that name, as
            // `flags` does.
            Self::Either(signal, key) => {
                let maps = [Self::Attribute(key), Self::Resource(key)].map(Self::choices);
                let in_columns = members_of_columns(signal, key).into_iter();
                (maps.concat().into_iter())
                    .chain(minor_column_as_text(signal, key))
                    .chain(in_columns.map(Scalar::Member))
                    .collect()
            }
            Self::Anywhere(prefix, key, formats) => {
                let (path, stored) = prefix.readings(formats.signal, key);
                [formats.all_choices(&path), stored.choices()].concat()
            }
            // A text that spells no level, such as pino's `50`, may have been understood as it was stored.
            Self::Shadowed(Fixed::Level, key, formats) => {
                let parsed = first_of(formats.choices(key));
                vec![
                    parsed.clone().extract(Extraction::Level),
                    Fixed::Level.into(),
                    parsed,
                ]
            }
            Self::Shadowed(column, key, formats) => {
                [formats.choices(key), vec![column.into()]].concat()
            }
            _ => {
                let own = self.places().into_iter().flat_map(|it| self.stored_in(it));
                self.members()
                    .into_iter()
                    .map(Scalar::Member)
                    .chain(own)
                    .collect()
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
            Self::Attribute(_) => Some(Field::Attribute(key)),
            Self::Resource(_) => Some(Field::Resource(key)),
            Self::Either(signal, _) => Some(Field::Either(signal, key)),
            Self::Anywhere(prefix, _, formats) => Some(Field::Anywhere(prefix, key, formats)),
            _ => None,
        }
    }

    pub fn key(self) -> &'a str {
        match self {
            Self::Column(column) | Self::Pattern(column) | Self::Masked(column) => column.name(),
            Self::Parsed(key, _) | Self::Grouped(key, _) => key,
            Self::Anywhere(_, key, _) | Self::Shadowed(_, key, _) => key,
            Self::Attribute(key) | Self::Resource(key) | Self::Either(_, key) => key,
        }
    }
}

/// What to type for a key: the key alone, unless that would mean something else, or both maps have
/// it.
pub(crate) fn spell(signal: Signal, source: Source, key: &str, is_in_both: bool) -> String {
    let is_ambiguous = is_in_both
        || ["in_trace", "under", EVERY_KEY].contains(&key)
        || minor_column(signal, key).is_some()
        || Field::named(signal, key) != Field::Either(signal, key);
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

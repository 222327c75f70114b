//! Masks every text of a record: its fields, and the keys and values of its attributes at any depth.
//!
//! Each function returns `None` if it has nothing to mask, and so copies nothing. The records are taken apart without `..`,
//! so a new field does not compile until it has been thought of here.

use std::{borrow::Cow, collections::HashSet};

use stratum_extract::cards;
use stratum_logparse::places::may_be_message;
use stratum_model::{
    Attributes, EntityRef, Event, KUBERNETES_SERVICE_KEYS, Link, Origin, PUSHED_KEYS, PUSHED_LINE,
    Span, Value,
};

use crate::{
    Scanner, keys,
    marks::{Marks, STARS},
};

/// The attribute by which a stored record says that something of it was masked, and [why](crate::Kinds::names).
pub const MARK_KEY: &str = "stratum.masked";
/// The attributes that a node adds to a record before it is masked. No key or pattern is meant for their names.
const OWN_KEYS: [&str; 7] = [
    MARK_KEY,
    PUSHED_LINE,
    PUSHED_KEYS,
    "stratum.assumed_zone",
    "stratum.stated_time",
    "stratum.truncated",
    "syslog.truncated",
];

/// A copy of `$record` in which each `$field` is masked by its `$mask`, if any has something to mask.
macro_rules! masked {
    ($scanner:ident, $record:ident: $type:ident { $($field:ident: $mask:expr,)* } but $($other:ident),*) => {{
        let $type { $($field,)* $($other: _,)* } = $record;
        $(let $field = $mask($scanner, $field);)*
        ($($field.is_some())||*).then(|| $type {
            $($field: $field.map_or_else(|| $record.$field.clone(), Into::into),)*
            $($other: $record.$other.clone(),)*
        })
    }};
}
pub(crate) use masked;

impl Scanner {
    pub fn origin<'a>(&mut self, origin: &Origin<'a>) -> Option<Origin<'a>> {
        masked!(self, origin: Origin {
            resource: Self::attributes,
            resource_schema_url: Self::text,
            entity_refs: |this, it| Self::each(this, it, Self::entity),
            scope_name: Self::text,
            scope_version: Self::text,
            scope_attributes: Self::attributes,
            scope_schema_url: Self::text,
        } but resource_dropped_attributes, scope_dropped_attributes)
    }

    pub fn span<'a>(&mut self, span: &Span<'a>) -> Option<Span<'a>> {
        masked!(self, span: Span {
            trace_state: Self::text,
            name: Self::text,
            attributes: Self::attributes,
            events: |this, it| Self::each(this, it, Self::event),
            links: |this, it| Self::each(this, it, Self::link),
            status_message: Self::text,
        } but trace_id, span_id, parent_span_id, flags, kind, start, duration_ns, dropped_attributes, dropped_events, dropped_links, status)
    }

    fn event<'a>(&mut self, event: &Event<'a>) -> Option<Event<'a>> {
        masked!(self, event: Event {
            name: Self::text,
            attributes: Self::attributes,
        } but time, dropped_attributes)
    }

    /// Its ids are stored whatever their length, so they may be text.
    fn link<'a>(&mut self, link: &Link<'a>) -> Option<Link<'a>> {
        let unless_id = |length| {
            move |this: &mut Self, id: &[u8]| (id.len() != length).then(|| this.bytes(id))?
        };
        masked!(self, link: Link {
            trace_id: unless_id(16),
            span_id: unless_id(8),
            trace_state: Self::text,
            attributes: Self::attributes,
        } but flags, dropped_attributes)
    }

    fn entity(&mut self, entity: &EntityRef) -> Option<EntityRef> {
        let texts = |this: &mut Self, all: &Vec<String>| this.each(all, |this, it| this.text(it));
        masked!(self, entity: EntityRef {
            schema_url: Self::text,
            kind: Self::text,
            id_keys: texts,
            description_keys: texts,
        } but)
    }

    #[expect(
        clippy::ptr_arg,
        reason = "closures pass it on without naming its type"
    )]
    fn each<T: Clone>(
        &mut self,
        items: &Vec<T>,
        mask: impl Fn(&mut Self, &T) -> Option<T>,
    ) -> Option<Vec<T>> {
        let mut copy = None;
        for (at, item) in items.iter().enumerate() {
            if let Some(masked) = mask(self, item) {
                copy.get_or_insert_with(|| items.clone())[at] = masked;
            }
        }
        copy
    }

    pub(crate) fn attributes<'a>(&mut self, attributes: &Attributes<'a>) -> Option<Attributes<'a>> {
        let mut masked = self.each(attributes, Self::pair)?;
        keep_keys_apart(attributes, &mut masked);
        Some(masked)
    }

    fn pair<'a>(
        &mut self,
        (key, value): &(Cow<'a, str>, Value<'a>),
    ) -> Option<(Cow<'a, str>, Value<'a>)> {
        let is_own = self.path.is_empty() && OWN_KEYS.contains(&&**key);
        let may_match = !is_own && self.may_match(key.as_bytes());
        let new_value = match value {
            Value::Empty => None,
            _ if may_match && self.keys_of(key).next().is_some() => self.whole_value(key, value),
            Value::Text(names) if is_own && key == PUSHED_KEYS => {
                let names = Vec::from_iter(names.split(',').map(str::to_owned));
                let masked = self.each(&names, |this, it| this.text(it));
                masked.map(|it| Value::Text(it.join(",").into()))
            }
            _ if is_own && key == PUSHED_LINE => {
                let marks = self.relations.of_pushed_line.clone();
                self.is_line = true;
                let masked = self.value_with(value, marks);
                self.is_line = false;
                masked
            }
            _ if has_members(value) => {
                let (marks, length) = (self.marks_of_field(key, value), self.path.len());
                self.path.extend([key, "."]);
                let masked = self.value_with(value, marks);
                self.path.truncate(length);
                masked
            }
            _ => {
                let marks = self.marks_of_field(key, value);
                self.spares_cards = self.is_datadog_id(key, value);
                let masked = self.value_with(value, marks);
                self.spares_cards = false;
                masked
            }
        };
        let new_key = self.text_that(may_match, key);
        (new_key.is_some() || new_value.is_some()).then(|| {
            let key = new_key.map_or_else(|| key.clone(), Into::into);
            (key, new_value.unwrap_or_else(|| value.clone()))
        })
    }

    /// Of an attribute whose `key` is listed.
    fn whole_value<'a>(&mut self, key: &str, value: &Value<'a>) -> Option<Value<'a>> {
        // A parser may have read the pairs of a message.
        if let (Value::Text(text), true) = (value, may_be_message(key)) {
            self.note_marked(text.as_bytes(), &Marks::all_of(text.as_bytes()));
        }
        let stars = Some(Value::from(STARS)).filter(|it| it != value);
        self.kinds.keys |= stars.is_some();
        stars
    }

    /// The listed keys that name the attribute with this `key`.
    pub(crate) fn keys_of(&self, key: &str) -> impl Iterator<Item = &keys::Key> {
        let name = [self.outer_path(), key].concat();
        // Only a key that is its very name masks a service, or the key `name` would make all services one.
        let is_service = name == "service.name" || KUBERNETES_SERVICE_KEYS.contains(&&*name);
        let path = keys::path_of(&name);
        (self.masker.keys.iter()).filter(move |it| it.names(&path) && (!is_service || it.is(&path)))
    }

    #[inline]
    fn is_datadog_id(&self, key: &str, value: &Value) -> bool {
        let is_number = || match value {
            Value::Text(text) => text.parse::<u64>().is_ok(),
            other => matches!(other, Value::Int(_)),
        };
        key.ends_with("_id")
            && is_number()
            && cards::names_datadog_id(&[self.outer_path(), key].concat())
    }

    /// Those that an attribute has where it is written in another text of its log.
    #[inline]
    fn marks_of_field(&self, key: &str, value: &Value) -> Marks {
        let fields = &self.relations.fields;
        if fields.is_empty() || matches!(value, Value::Map(_) | Value::Array(_)) {
            return Marks::default();
        }
        // An item of a list has no key, and goes by the list's name.
        let name = || match key {
            "" => self.outer_path().trim_end_matches('.').to_owned(),
            _ => [self.outer_path(), key].concat(),
        };
        match value {
            Value::Bytes(bytes) => fields.marks_of(name, str::from_utf8(bytes).unwrap_or_default()),
            other => fields.marks_of(name, other.text(&mut String::new())),
        }
    }

    /// Of a text or a scalar that has these `marks` besides its own.
    #[inline]
    pub(crate) fn value_with<'a>(&mut self, value: &Value<'a>, marks: Marks) -> Option<Value<'a>> {
        if marks.is_empty() {
            return self.value(value);
        }
        let mut scratch = String::new();
        let text = match value {
            Value::Bytes(bytes) => bytes,
            other => other.text(&mut scratch).as_bytes(),
        };
        let may_match = self.may_match(text);
        let masked = self.mask(text, may_match, marks)?;
        Some(match value {
            Value::Bytes(_) => Value::Bytes(masked.into()),
            _ => Value::Text(crate::text_of(masked).into()),
        })
    }

    fn item<'a>(&mut self, item: &Value<'a>) -> Option<Value<'a>> {
        let marks = self.marks_of_field("", item);
        self.value_with(item, marks)
    }

    /// A number in which anything is masked becomes a text.
    fn value<'a>(&mut self, value: &Value<'a>) -> Option<Value<'a>> {
        let has_patterns = !self.masker.patterns.is_empty();
        let text = match value {
            Value::Empty | Value::Bool(_) => None,
            Value::Text(text) => self.text(text),
            Value::Int(number) if !has_patterns && number.unsigned_abs() < 10_u64.pow(12) => None,
            Value::Double(number) if !has_patterns && number.abs() < 1e12 => None,
            Value::Int(_) | Value::Double(_) => {
                let mut scratch = std::mem::take(&mut self.number);
                let masked = self.text(value.text(&mut scratch));
                self.number = scratch;
                masked
            }
            Value::Bytes(bytes) => return self.bytes(bytes).map(|it| Value::Bytes(it.into())),
            Value::Array(items) => return self.each(items, Self::item).map(Value::Array),
            Value::Map(members) => return self.attributes(members).map(Value::Map),
        };
        text.map(|it| Value::Text(it.into()))
    }
}

/// A parser leaves a list as its JSON.
fn has_members(value: &Value) -> bool {
    match value {
        Value::Text(text) => text.starts_with(['[', '{']),
        other => matches!(other, Value::Map(_) | Value::Array(_)),
    }
}

/// Of a repeated key only the last value is stored. So a masked key that would repeat another gets `_2`, `_3` and so on.
fn keep_keys_apart<'a>(sent: &Attributes<'a>, masked: &mut Attributes<'a>) {
    if std::iter::zip(sent, &*masked).all(|it| it.0.0 == it.1.0) {
        return;
    }
    let mut taken = HashSet::<_>::from_iter(sent.iter().map(|it| it.0.clone()));
    let mut numbers = 2_u64..;
    for (_, (key, _)) in std::iter::zip(sent, masked).filter(|it| it.0.0 != it.1.0) {
        let first = key.clone();
        while !taken.insert(key.clone()) {
            *key = format!("{first}_{}", numbers.next().unwrap_or_default()).into();
        }
    }
}

//! Masks every text of a record: its fields, and the keys and values of its attributes at any depth.
//!
//! Each function returns `None` if it has nothing to mask, and so copies nothing. The records are taken apart without `..`,
//! so a new field does not compile until it has been thought of here.

use std::{borrow::Cow, collections::HashSet};

use stratum_model::{
    Attributes, EntityRef, Event, KUBERNETES_SERVICE_KEYS, Link, Log, Origin, Span, SpanId,
    TraceId, Value,
};

use crate::{Scanner, cards, escapes::Unescaped, marks::STARS};

/// The attribute by which a stored record says that something of it was masked, and [why](crate::Kinds::names).
pub const MARK_KEY: &str = "stratum.masked";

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

    /// With the attributes that a parser has `added` to it.
    pub fn log<'a>(
        &mut self,
        log: &Log<'a>,
        added: &Attributes<'a>,
    ) -> Option<(Log<'a>, Attributes<'a>)> {
        let own = masked!(self, log: Log {
            severity_text: Self::text,
            body: Self::body,
            attributes: Self::attributes,
            event_name: Self::text,
            trace_id: |this, id: &Option<TraceId>| Self::id(this, &id.as_ref()?.0),
            span_id: |this, id: &Option<SpanId>| Self::id(this, &id.as_ref()?.0),
        } but time, observed_time, severity_number, dropped_attributes, flags);
        let of_parser = self.attributes(added);
        if own.is_none() && of_parser.is_none() {
            return None;
        }
        let mut masked = (
            own.unwrap_or_else(|| log.clone()),
            of_parser.unwrap_or_else(|| added.clone()),
        );
        if self.kinds.patterns || self.kinds.keys {
            mask_fields_of_line(log, &mut masked);
        }
        let is_kept = |id: &[u8]| !reveals_masked_text(id, log, &masked.0);
        (masked.0.trace_id, masked.0.span_id) = (
            masked.0.trace_id.filter(|it| is_kept(&it.0)),
            masked.0.span_id.filter(|it| is_kept(&it.0)),
        );
        Some(masked)
    }

    /// One that goes on with a value of the log before it is masked whole.
    fn body<'a>(&mut self, body: &Value<'a>) -> Option<Value<'a>> {
        if let (Some(open), Value::Text(line)) = (&mut self.open_value, body)
            && open.takes(line.as_bytes())
        {
            self.kinds.keys = true;
            return Some(STARS.into());
        }
        self.last_opened = None;
        let masked = self.value(body);
        self.open_value = self.last_opened;
        masked
    }

    /// A log's `id` that spells a card is left out. A parser, ours or a sender's, may have taken it out of the text.
    fn id<T>(&mut self, id: &[u8]) -> Option<Option<T>> {
        let is_decimal = |it: &u8| it >> 4 < 10 && it & 15 < 10;
        let is_card = self.masker.cards
            && id.iter().all(is_decimal)
            && cards::first_card(&format!("{:x}", number_of(id))).is_some();
        self.kinds.cards |= is_card;
        is_card.then_some(None)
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

    fn attributes<'a>(&mut self, attributes: &Attributes<'a>) -> Option<Attributes<'a>> {
        let mut masked = self.each(attributes, Self::pair)?;
        keep_keys_apart(attributes, &mut masked);
        Some(masked)
    }

    fn pair<'a>(
        &mut self,
        (key, value): &(Cow<'a, str>, Value<'a>),
    ) -> Option<(Cow<'a, str>, Value<'a>)> {
        let may_match = self.may_match(key.as_bytes());
        let new_value = match value {
            Value::Empty => None,
            _ if may_match && self.is_listed(key) => {
                let stars = Some(Value::from(STARS)).filter(|it| it != value);
                self.kinds.keys |= stars.is_some();
                stars
            }
            _ if has_members(value) => {
                let length = self.path.len();
                self.path.extend([key, "."]);
                let masked = self.value(value);
                self.path.truncate(length);
                masked
            }
            _ => self.value(value),
        };
        let new_key = self.text_that(may_match, key);
        (new_key.is_some() || new_value.is_some()).then(|| {
            let key = new_key.map_or_else(|| key.clone(), Into::into);
            (key, new_value.unwrap_or_else(|| value.clone()))
        })
    }

    fn is_listed(&self, key: &str) -> bool {
        let path = [self.outer_path(), key].concat();
        // Only a key that is its very name masks a service, or the key `name` would make all services one.
        let is_service = path == "service.name" || KUBERNETES_SERVICE_KEYS.contains(&&*path);
        (self.masker.keys.iter()).any(|it| it.names(&path) && (!is_service || it.is(&path)))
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
            Value::Array(items) => return self.each(items, Self::value).map(Value::Array),
            Value::Map(members) => return self.attributes(members).map(Value::Map),
        };
        text.map(|it| Value::Text(it.into()))
    }
}

/// Whether an `id` is spelt in a text of the log that was `sent`, and no longer in the `masked` one. It may be
/// hexadecimal, with dashes or without its leading zeros, or decimal as Datadog's are.
pub fn reveals_masked_text<'a>(id: &[u8], sent: &Log<'a>, masked: &Log<'a>) -> bool {
    let spellings = [format!("{:x}", number_of(id)), number_of(id).to_string()];
    let plain = |value| both_forms_of(value).replace('-', "").to_ascii_lowercase();
    changed_values(sent, masked).any(|(before, after)| {
        let (before, after) = (plain(before), plain(after));
        (spellings.iter()).any(|it| before.contains(it) && !after.contains(it))
    })
}

fn number_of(id: &[u8]) -> u128 {
    (id.iter()).fold(0, |number, it| number << 8 | u128::from(*it))
}

/// The body and the values of attributes, each before and after it was masked.
fn changed_values<'l, 'a>(
    sent: &'l Log<'a>,
    masked: &'l Log<'a>,
) -> impl Iterator<Item = (&'l Value<'a>, &'l Value<'a>)> {
    let values = std::iter::zip(&sent.attributes, &masked.attributes).map(|it| (&it.0.1, &it.1.1));
    (values.chain([(&sent.body, &masked.body)])).filter(|it| it.0 != it.1)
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

/// A parser takes values out of their lines, where `password=\S+` no longer matches them. So an attribute is masked too if
/// it is made of the words of a text that was masked, and one of those words is gone from that text.
fn mask_fields_of_line<'a>(sent: &Log<'a>, (log, added): &mut (Log<'a>, Attributes<'a>)) {
    // An attribute that is masked whole is a value itself, and no line.
    let (before, after): (Vec<_>, Vec<_>) = changed_values(sent, log)
        .filter(|it| *it.0 == sent.body || *it.1 != Value::from(STARS))
        .map(|it| (both_forms_of(it.0), both_forms_of(it.1)))
        .unzip();
    let [before, after] = [&before, &after]
        .map(|texts| HashSet::<_>::from_iter(texts.iter().flat_map(|it| words(it))));
    let is_taken_out = |text: &str| {
        words(text).all(|it| before.contains(it)) && words(text).any(|it| !after.contains(it))
    };
    for (_, value) in log.attributes.iter_mut().chain(added) {
        if is_taken_out(&text_of(value)) {
            *value = STARS.into();
        }
    }
}

/// Its text, and then the same with its escapes read.
fn both_forms_of(value: &Value) -> String {
    let text = text_of(value);
    match Unescaped::of(text.as_bytes()) {
        Some(it) => text + " " + &String::from_utf8_lossy(&it.text),
        None => text,
    }
}

fn text_of(value: &Value) -> String {
    match value {
        Value::Bytes(bytes) => String::from_utf8_lossy(bytes).into(),
        other => other.to_text(),
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    (text.split(|it: char| !it.is_alphanumeric())).filter(|it| !it.is_empty())
}

//! The parts of a record that have no columns of their own, as values, so that they are stored as
//! attributes are.
//!
//! Events and links become JSON that reads well in SQL. Fields that hold their default are left
//! out.

use std::borrow::Cow;

use stratum_model::{Attributes, EntityRef, Event, Link, Origin, Value};

use super::as_sent::Restorer;

/// A map under construction, or being taken apart.
#[derive(Default)]
struct Fields<'a>(Attributes<'a>);

impl<'a> Fields<'a> {
    fn with(mut self, name: &'static str, value: Value<'a>) -> Self {
        let is_default = match &value {
            Value::Text(text) => text.is_empty(),
            Value::Map(fields) => fields.is_empty(),
            other => matches!(other, Value::Int(0) | Value::Empty),
        };
        if !is_default {
            self.0.push((name.into(), value));
        }
        self
    }

    fn with_text(self, name: &'static str, text: &'a str) -> Self {
        self.with(name, text.into())
    }

    fn with_count(self, name: &'static str, count: u32) -> Self {
        self.with(name, Value::Int(count.into()))
    }

    fn with_hex(self, name: &'static str, bytes: &[u8]) -> Self {
        self.with(name, Value::Text(hex::encode(bytes).into()))
    }

    fn into_value(self) -> Value<'a> {
        Value::Map(self.0)
    }

    fn of(value: Value<'a>) -> Self {
        if let Value::Map(fields) = value {
            Self(fields)
        } else {
            Self::default()
        }
    }

    fn take(&mut self, name: &str) -> Value<'a> {
        self.0
            .iter_mut()
            .find(|(key, _)| key == name)
            .map(|(_, value)| std::mem::take(value))
            .unwrap_or_default()
    }

    fn text(&mut self, name: &str) -> Cow<'a, str> {
        if let Value::Text(text) = self.take(name) {
            text
        } else {
            Cow::default()
        }
    }

    fn integer(&mut self, name: &str) -> i64 {
        if let Value::Int(integer) = self.take(name) {
            integer
        } else {
            0
        }
    }

    fn hex(&mut self, name: &str) -> Cow<'a, [u8]> {
        hex::decode(&*self.text(name)).unwrap_or_default().into()
    }

    fn attributes(&mut self, name: &str) -> Attributes<'a> {
        Self::of(self.take(name)).0
    }
}

fn list<'a, T>(items: &'a [T], to_value: impl Fn(&'a T) -> Value<'a>) -> Value<'a> {
    if items.is_empty() {
        Value::Empty
    } else {
        Value::Array(items.iter().map(to_value).collect())
    }
}

fn items<'a, T>(list: Value<'a>, from_value: impl Fn(Value<'a>) -> T) -> Vec<T> {
    if let Value::Array(items) = list {
        items.into_iter().map(from_value).collect()
    } else {
        Vec::new()
    }
}

pub(super) fn events_to_value<'a>(events: &'a [Event]) -> Value<'a> {
    list(events, |event| {
        Fields::default()
            .with_text("name", &event.name)
            .with("time_unix_nano", Value::Int(event.time))
            .with("attributes", Value::Map(event.attributes.clone()))
            .with_count("dropped_attributes", event.dropped_attributes)
            .into_value()
    })
}

pub(super) fn events_from_value(value: Value) -> Vec<Event> {
    items(value, |event| {
        let mut fields = Fields::of(event);
        Event {
            name: fields.text("name"),
            time: fields.integer("time_unix_nano"),
            attributes: fields.attributes("attributes"),
            dropped_attributes: fields.integer("dropped_attributes") as u32,
        }
    })
}

pub(super) fn links_to_value<'a>(links: &'a [Link]) -> Value<'a> {
    list(links, |link| {
        Fields::default()
            .with_hex("trace_id", &link.trace_id)
            .with_hex("span_id", &link.span_id)
            .with_text("trace_state", &link.trace_state)
            .with_count("flags", link.flags)
            .with("attributes", Value::Map(link.attributes.clone()))
            .with_count("dropped_attributes", link.dropped_attributes)
            .into_value()
    })
}

pub(super) fn links_from_value(value: Value) -> Vec<Link> {
    items(value, |link| {
        let mut fields = Fields::of(link);
        Link {
            trace_id: fields.hex("trace_id"),
            span_id: fields.hex("span_id"),
            trace_state: fields.text("trace_state"),
            flags: fields.integer("flags") as u32,
            attributes: fields.attributes("attributes"),
            dropped_attributes: fields.integer("dropped_attributes") as u32,
        }
    })
}

/// What of `origin` has no column, unless that is nothing.
pub(super) fn rest_of_origin<'a>(origin: &'a Origin) -> Option<Value<'a>> {
    let entity_refs = list(&origin.entity_refs, |entity| {
        Fields::default()
            .with_text("schema_url", &entity.schema_url)
            .with_text("type", &entity.kind)
            .with("id_keys", list(&entity.id_keys, |key| key.as_str().into()))
            .with(
                "description_keys",
                list(&entity.description_keys, |key| key.as_str().into()),
            )
            .into_value()
    });
    let rest = Fields::default()
        .with_count(
            "resource_dropped_attributes",
            origin.resource_dropped_attributes,
        )
        .with_text("resource_schema_url", &origin.resource_schema_url)
        .with("entity_refs", entity_refs)
        .with(
            "scope_attributes",
            Value::Map(origin.scope_attributes.clone()),
        )
        .with_count("scope_dropped_attributes", origin.scope_dropped_attributes)
        .with_text("scope_schema_url", &origin.scope_schema_url);
    (!rest.0.is_empty()).then(|| rest.into_value())
}

/// Appends the [`rest_of_origin`] to the resource's signature: a signature, then the text that it
/// describes.
pub(super) fn write_origin(rest: Option<&Value>, out: &mut String) {
    if let Some(rest) = rest {
        rest.write_signature(out);
        out.push(' ');
        out.push_str(&rest.to_text());
    }
}

/// The inverse of `write_origin`. The caller fills in the resource and the scope's name and
/// version.
pub(super) fn read_origin(written: Restorer) -> Option<Origin<'static>> {
    let Some((stored, text)) = written.stored.split_once(' ') else {
        return Some(Origin::default());
    };
    let mut fields = Fields::of(Restorer { stored, ..written }.next(text)?);
    Some(Origin {
        resource_dropped_attributes: fields.integer("resource_dropped_attributes") as u32,
        resource_schema_url: fields.text("resource_schema_url"),
        entity_refs: items(fields.take("entity_refs"), |entity| {
            let mut fields = Fields::of(entity);
            EntityRef {
                schema_url: fields.text("schema_url").into_owned(),
                kind: fields.text("type").into_owned(),
                id_keys: items(fields.take("id_keys"), |key| key.to_text()),
                description_keys: items(fields.take("description_keys"), |key| key.to_text()),
            }
        }),
        scope_attributes: fields.attributes("scope_attributes"),
        scope_dropped_attributes: fields.integer("scope_dropped_attributes") as u32,
        scope_schema_url: fields.text("scope_schema_url"),
        ..Origin::default()
    })
}

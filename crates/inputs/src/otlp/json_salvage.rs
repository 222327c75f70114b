//! The second try at a request in JSON that has a bad value, so that it costs only its record.
//!
//! The parser cannot go on after a value of the wrong type. So this walks the groups itself, takes each
//! record, resource and scope as raw text, and converts that on its own. A number in place of a text is
//! then mended. One that still fails becomes [`UNREADABLE`], which the decoder counts as rejected. A bad
//! resource or scope costs its records.

use std::fmt;

use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use stratum_model::Signal;

use super::{
    json::{Converted, FieldName, FieldValue, begin_message, fill_in_length},
    protobuf::UNREADABLE,
    schema::{self, Schema, Type},
};

/// The request, a resource's group and a scope's group.
const LEVELS: usize = 3;

/// What [`super::json::to_protobuf`] would give, and what was wrong with the first value that could not
/// be read.
pub type Salvaged = (Converted, Option<String>);

/// `None` if the text is no request, or if not one of its records can be read.
pub fn to_protobuf(signal: Signal, json: &str) -> Option<Salvaged> {
    let mut output = Output::default();
    let mut parser = serde_json::Deserializer::from_str(json);
    let request = Group {
        schema: schema::request(signal),
        level: 1,
        output: &mut output,
    };
    parser.deserialize_map(request).ok()?;
    parser.end().ok()?;
    (output.readable_records > 0).then_some(((output.bytes, output.skipped), output.first_mistake))
}

#[derive(Default)]
struct Output {
    bytes: Vec<u8>,
    skipped: Option<String>,
    first_mistake: Option<String>,
    readable_records: usize,
}

impl Output {
    /// Appends the field, or [`UNREADABLE`] in its place. Tells whether it could be read.
    fn put(&mut self, number: u32, kind: &'static Type, text: &RawValue) -> bool {
        let start = self.bytes.len();
        let field = FieldValue {
            number,
            kind,
            out: &mut self.bytes,
            skipped: &mut self.skipped,
            mends_texts: true,
        };
        let Err(error) = field.deserialize(text) else {
            return true;
        };
        let describe = || format!("the first such value: {:.300}", error.to_string());
        self.first_mistake.get_or_insert_with(describe);
        self.bytes.truncate(start);
        let start = begin_message(number, &mut self.bytes);
        self.bytes.extend(UNREADABLE);
        fill_in_length(&mut self.bytes, start);
        false
    }
}

struct Group<'o> {
    schema: &'static Schema,
    level: usize,
    output: &'o mut Output,
}

impl<'de> Visitor<'de> for Group<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let (output, level) = (self.output, self.level);
        let (records_before, mut is_header_read) = (output.readable_records, true);
        while let Some(known) = map.next_key_seed(FieldName(self.schema))? {
            match known {
                Ok((number, &Type::Repeated(kind))) => map.next_value_seed(Members {
                    number,
                    kind,
                    level,
                    output,
                })?,
                Ok((number, kind)) => is_header_read &= output.put(number, kind, map.next_value()?),
                Err(name) => {
                    if map.next_value::<Option<IgnoredAny>>()?.is_some() {
                        output.skipped.get_or_insert(format!("field {name:?}"));
                    }
                }
            }
        }
        if !is_header_read {
            output.readable_records = records_before;
        }
        Ok(())
    }
}

/// The list of a group's inner groups or records.
struct Members<'o> {
    number: u32,
    kind: &'static Type,
    /// Of that group.
    level: usize,
    output: &'o mut Output,
}

impl<'de> DeserializeSeed<'de> for Members<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        parser.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Members<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        let (output, level) = (self.output, self.level + 1);
        while let Some(item) = items.next_element::<Option<&RawValue>>()? {
            let Some(text) = item else { continue };
            match self.kind {
                Type::Message(schema) if self.level < LEVELS => {
                    let start = begin_message(self.number, &mut output.bytes);
                    let group = Group {
                        schema,
                        level,
                        output,
                    };
                    text.deserialize_map(group).map_err(de::Error::custom)?;
                    fill_in_length(&mut output.bytes, start);
                }
                // Any object that can fail is longer than what replaces it.
                kind if text.get().starts_with('{') => {
                    output.readable_records += usize::from(output.put(self.number, kind, text));
                }
                _ => return Err(de::Error::custom("a record is no object")),
            }
        }
        Ok(())
    }
}

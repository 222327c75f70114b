//! Turns OTLP/JSON into protobuf in one pass, so that one decoder serves both and no tree is ever
//! built.
//!
//! As OTLP specifies: ids are hex in either case, integers are numbers or strings, enums are
//! numbers, `null` is absent, and unknown fields are skipped. Beyond it, as the Collector does:
//! enums may be names, and field names snake_case.

use std::{fmt, ops::Range};

use base64::{
    Engine, alphabet,
    engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig},
};
use prost::encoding::{WireType, encode_key, encode_varint};
use serde::de::{
    self, Deserialize, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Unexpected,
    Visitor,
};
use serde_json::value::RawValue;
use stratum_ingest::WriteError;
use stratum_model::Signal;

use super::schema::{self, AS_DOUBLE, AS_TEXT, Schema, Type};

const INT64_RANGE: Range<f64> = i64::MIN as f64..i64::MAX as f64;

/// Names and quotes take more room than keys and lengths, except in bare lists of long strings or
/// objects.
pub fn protobuf_bytes_max(json_bytes: usize) -> usize {
    json_bytes + json_bytes / 16
}

/// The protobuf, and a description of the first field or enum's value that was skipped as unknown.
pub type Converted = (Vec<u8>, Option<String>);

pub fn to_protobuf(signal: Signal, json: &[u8]) -> Result<Converted, WriteError> {
    let (mut out, mut skipped) = (Vec::with_capacity(json.len() / 2), None);
    let mut parser = serde_json::Deserializer::from_slice(json);
    let request = MessageBody {
        schema: schema::request(signal),
        out: &mut out,
        skipped: &mut skipped,
        mends_texts: false,
    };
    let parsed = parser.deserialize_map(request).and_then(|()| parser.end());
    // The parser quotes the text that it did not expect, however long.
    parsed.map_err(|error| {
        WriteError::Malformed(format!("not OTLP/JSON: {:.300}", error.to_string()))
    })?;
    Ok((out, skipped))
}

/// Appends the fields of one JSON object.
struct MessageBody<'o> {
    schema: &'static Schema,
    out: &'o mut Vec<u8>,
    skipped: &'o mut Option<String>,
    mends_texts: bool,
}

impl<'de> Visitor<'de> for MessageBody<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let (start, mut fields, mut double) = (self.out.len(), 0, None);
        while let Some(known) = map.next_key_seed(FieldName(self.schema))? {
            fields += 1;
            match known {
                Ok((number, kind)) => {
                    double = matches!(kind, Type::Double).then_some(number);
                    map.next_value_seed(FieldValue {
                        number,
                        kind,
                        out: self.out,
                        skipped: self.skipped,
                        mends_texts: self.mends_texts,
                    })?;
                }
                Err(name) => {
                    if map.next_value::<Option<IgnoredAny>>()?.is_some() {
                        self.skipped
                            .get_or_insert_with(|| format!("field {name:?}"));
                    }
                }
            }
        }
        // `{"doubleValue": null}` is how JavaScript writes a number that is not finite.
        if let Some(number) = double.filter(|_| fields == 1 && self.out.len() == start) {
            encode_key(number, WireType::SixtyFourBit, self.out);
            self.out.extend(f64::NAN.to_le_bytes());
        }
        Ok(())
    }
}

/// Looks a key up in a schema, and gives its start back if it is not there.
pub(super) struct FieldName(pub &'static Schema);

impl<'de> DeserializeSeed<'de> for FieldName {
    type Value = Result<(u32, &'static Type), String>;

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<Self::Value, D::Error> {
        parser.deserialize_bytes(self)
    }
}

impl Visitor<'_> for FieldName {
    type Value = Result<(u32, &'static Type), String>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a field's name")
    }

    fn visit_bytes<E>(self, key: &[u8]) -> Result<Self::Value, E> {
        let is_in_snake_case = |name: &str| {
            let snake = name.bytes().flat_map(|byte| {
                byte.is_ascii_uppercase()
                    .then_some(b'_')
                    .into_iter()
                    .chain([byte.to_ascii_lowercase()])
            });
            snake.eq(key.iter().copied())
        };
        let fields = || self.0.0.iter();
        let field = fields().find(|field| field.0.as_bytes() == key);
        Ok(field
            .or_else(|| fields().find(|field| is_in_snake_case(field.0)))
            .map(|field| (field.1, &field.2))
            .ok_or_else(|| String::from_utf8_lossy(&key[..key.len().min(64)]).into()))
    }
}

/// Appends one JSON value as the field `number`.
pub(super) struct FieldValue<'o> {
    pub number: u32,
    pub kind: &'static Type,
    pub out: &'o mut Vec<u8>,
    pub skipped: &'o mut Option<String>,
    /// Whether a number or a boolean in place of a text is taken as written. It needs valid UTF-8.
    pub mends_texts: bool,
}

impl FieldValue<'_> {
    fn put_bytes(self, bytes: &[u8]) {
        encode_key(self.number, WireType::LengthDelimited, self.out);
        encode_varint(bytes.len() as u64, self.out);
        self.out.extend_from_slice(bytes);
    }

    fn put_varint(self, number: u64) {
        encode_key(self.number, WireType::Varint, self.out);
        encode_varint(number, self.out);
    }

    fn put_fixed(self, wire_type: WireType, bytes: &[u8]) {
        encode_key(self.number, wire_type, self.out);
        self.out.extend_from_slice(bytes);
    }

    /// Another field of the same value, for an `intValue` that is no 64-bit integer. Node's SDK writes
    /// every whole number as one, however large.
    fn instead(self, (number, kind): (u32, &'static Type)) -> Self {
        Self {
            number,
            kind,
            ..self
        }
    }

    fn put_integer<E: de::Error>(self, integer: i128) -> Result<(), E> {
        let fits = |min: i128, max: i128| (min..=max).contains(&integer);
        match self.kind {
            Type::Int64 if fits(i64::MIN.into(), i64::MAX.into()) => {
                self.put_varint(integer as u64)
            }
            Type::Int64 => self
                .instead(AS_TEXT)
                .put_bytes(integer.to_string().as_bytes()),
            Type::Enum(_) if fits(i32::MIN.into(), i32::MAX.into()) => {
                self.put_varint(integer as u64)
            }
            Type::Uint32 if fits(0, u32::MAX.into()) => self.put_varint(integer as u64),
            Type::Fixed32 if fits(0, u32::MAX.into()) => {
                self.put_fixed(WireType::ThirtyTwoBit, &(integer as u32).to_le_bytes());
            }
            Type::Fixed64 if fits(0, u64::MAX.into()) => {
                self.put_fixed(WireType::SixtyFourBit, &(integer as u64).to_le_bytes());
            }
            Type::Double => return self.visit_f64(integer as f64),
            _ => {
                return Err(E::invalid_value(
                    Unexpected::Other(&integer.to_string()),
                    &self,
                ));
            }
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for FieldValue<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        parser.deserialize_option(self)
    }
}

impl<'de> Visitor<'de> for FieldValue<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self.kind {
            Type::Text => "a string",
            Type::Hex => "an id in hex",
            Type::Base64 => "bytes in base64",
            Type::Bool => "true or false",
            Type::Int64 => "a 64-bit integer",
            Type::Fixed64 => "an unsigned 64-bit integer",
            Type::Uint32 | Type::Fixed32 => "an unsigned 32-bit integer",
            Type::Double => "a number",
            Type::Enum(_) => "an enum's number",
            Type::Message(_) => "an object",
            Type::Repeated(_) => "an array",
        })
    }

    fn visit_none<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_some<D: Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        match self.kind {
            Type::Text if self.mends_texts => {
                let raw = <&RawValue>::deserialize(parser)?;
                match raw.get() {
                    text if text.starts_with(['"', '[', '{']) => {
                        raw.deserialize_bytes(self).map_err(de::Error::custom)
                    }
                    text => self.visit_bytes(text.as_bytes()),
                }
            }
            // As bytes, so that invalid UTF-8 and lone surrogates fare as they do in protobuf.
            Type::Text => parser.deserialize_bytes(self),
            _ => parser.deserialize_any(self),
        }
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<(), E> {
        self.put_bytes(bytes);
        Ok(())
    }

    fn visit_bool<E: de::Error>(self, flag: bool) -> Result<(), E> {
        match self.kind {
            Type::Bool => self.put_varint(flag.into()),
            _ => return Err(E::invalid_type(Unexpected::Bool(flag), &self)),
        }
        Ok(())
    }

    fn visit_i64<E: de::Error>(self, integer: i64) -> Result<(), E> {
        self.put_integer(integer.into())
    }

    fn visit_u64<E: de::Error>(self, integer: u64) -> Result<(), E> {
        self.put_integer(integer.into())
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<(), E> {
        match self.kind {
            Type::Double => self.put_fixed(WireType::SixtyFourBit, &number.to_le_bytes()),
            Type::Int64 if number.fract() != 0.0 || !INT64_RANGE.contains(&number) => {
                return self.instead(AS_DOUBLE).visit_f64(number);
            }
            _ if number.fract() == 0.0 => return self.put_integer(number as i128),
            _ => return Err(E::invalid_type(Unexpected::Float(number), &self)),
        }
        Ok(())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<(), E> {
        match self.kind {
            Type::Hex if let Ok(bytes) = hex::decode(text) => self.visit_bytes(&bytes),
            Type::Base64 if let Some(bytes) = decode_base64(text) => self.visit_bytes(&bytes),
            Type::Double if let Ok(number) = text.parse() => self.visit_f64(number),
            _ if let Ok(integer) = text.parse() => self.put_integer(integer),
            _ if let Ok(number) = text.parse() => self.visit_f64(number),
            Type::Enum(number_of) if let Some(number) = number_of(text) => {
                self.put_integer(number.into())
            }
            // A later OTLP may add a name, so it fares as an unknown field does.
            Type::Enum(_) => {
                self.skipped.get_or_insert_with(|| {
                    format!("enum value {:?}", &text[..text.floor_char_boundary(64)])
                });
                self.put_integer(0)
            }
            _ => Err(E::invalid_value(
                Unexpected::Str(&text[..text.floor_char_boundary(64)]),
                &self,
            )),
        }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        let Type::Repeated(kind) = self.kind else {
            return Err(de::Error::invalid_type(Unexpected::Seq, &self));
        };
        loop {
            let start = self.out.len();
            let item = FieldValue {
                number: self.number,
                kind,
                out: self.out,
                skipped: self.skipped,
                // A list of digits would outgrow its JSON.
                mends_texts: self.mends_texts && !matches!(kind, Type::Text),
            };
            if items.next_element_seed(item)?.is_none() {
                return Ok(());
            }
            // `null` is how JavaScript writes a hole in an array. The items after it keep their places.
            if self.out.len() == start && kind.is_value() {
                encode_key(self.number, WireType::LengthDelimited, self.out);
                self.out.push(0);
            }
        }
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<(), A::Error> {
        let Type::Message(schema) = self.kind else {
            return Err(de::Error::invalid_type(Unexpected::Map, &self));
        };
        let start = begin_message(self.number, self.out);
        MessageBody {
            schema,
            out: self.out,
            skipped: self.skipped,
            mends_texts: self.mends_texts,
        }
        .visit_map(map)?;
        fill_in_length(self.out, start);
        Ok(())
    }
}

/// Enough for 256 MiB.
const LENGTH_BYTES: usize = 4;

/// Gives the place of its length, for [`fill_in_length`].
pub(super) fn begin_message(number: u32, out: &mut Vec<u8>) -> usize {
    encode_key(number, WireType::LengthDelimited, out);
    out.extend([0; LENGTH_BYTES]);
    out.len() - LENGTH_BYTES
}

/// A long message keeps a padded length, which is valid protobuf, since moving it at every level
/// could take minutes.
pub(super) fn fill_in_length(out: &mut Vec<u8>, start: usize) {
    let length = out.len() - start - LENGTH_BYTES;
    if length < 0x80 {
        out[start] = length as u8;
        out.drain(start + 1..start + LENGTH_BYTES);
    } else {
        let padded = [
            length | 0x80,
            length >> 7 | 0x80,
            length >> 14 | 0x80,
            length >> 21,
        ];
        out[start..start + LENGTH_BYTES].copy_from_slice(&padded.map(|byte| byte as u8));
    }
}

/// Protobuf's JSON allows both alphabets, padded or not.
fn decode_base64(text: &str) -> Option<Vec<u8>> {
    const LENIENT: GeneralPurposeConfig =
        GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent);
    static ENGINES: [GeneralPurpose; 2] = [
        GeneralPurpose::new(&alphabet::STANDARD, LENIENT),
        GeneralPurpose::new(&alphabet::URL_SAFE, LENIENT),
    ];
    ENGINES.iter().find_map(|engine| engine.decode(text).ok())
}

//! Attribute values, and the form in which they are stored: the text that SQL shows, beside a
//! signature of types.
//!
//! Invariant: `Value::restore(text, signature)` gives back exactly the value that both were written
//! from.
//!
//! A signature has one letter for each scalar, and brackets around arrays and maps: `[si{d}]`. Rows
//! of one log statement share a signature, so it compresses to almost nothing, and queries never
//! need to read it.

use std::{borrow::Cow, fmt::Write};

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};

/// Stored in the order of their keys. Of a repeated key, the last value is kept.
pub type Attributes<'a> = Vec<(Cow<'a, str>, Value<'a>)>;

/// The value that is kept for `key`.
pub fn attribute<'v, 'a>(attributes: &'v Attributes<'a>, key: &str) -> Option<&'v Value<'a>> {
    attributes
        .iter()
        .rev()
        .find(|(name, _)| name == key)
        .map(|(_, value)| value)
}

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Value<'a> {
    #[default]
    Empty,
    Text(Cow<'a, str>),
    Bool(bool),
    Int(i64),
    Double(f64),
    Bytes(Cow<'a, [u8]>),
    Array(Vec<Value<'a>>),
    /// In the order sent, repeated keys included.
    Map(Attributes<'a>),
}

impl<'a> From<&'a str> for Value<'a> {
    fn from(text: &'a str) -> Self {
        Value::Text(text.into())
    }
}

impl Value<'_> {
    /// Decoders refuse deeper nesting, which keeps the recursion here off the end of the stack.
    pub const DEPTH_MAX: usize = 100;

    /// The text that SQL shows. `scratch` holds it, unless the value is text already.
    pub fn text<'s>(&'s self, scratch: &'s mut String) -> &'s str {
        if let Value::Text(text) = self {
            return text;
        }
        scratch.clear();
        self.write_text(scratch);
        scratch
    }

    pub fn to_text(&self) -> String {
        self.text(&mut String::new()).to_owned()
    }

    fn write_text(&self, out: &mut String) {
        match self {
            Value::Empty => {}
            Value::Text(text) => out.push_str(text),
            Value::Bool(flag) => out.push_str(if *flag { "true" } else { "false" }),
            Value::Int(number) => out.push_str(itoa::Buffer::new().format(*number)),
            Value::Double(number) => write_double(*number, out),
            Value::Bytes(bytes) => BASE64.encode_string(bytes, out),
            Value::Array(_) | Value::Map(_) => self.write_json(out),
        }
    }

    fn write_json(&self, out: &mut String) {
        match self {
            Value::Empty => out.push_str("null"),
            Value::Text(text) => write_json_text(text, out),
            Value::Bool(_) | Value::Int(_) => self.write_text(out),
            Value::Double(number) if number.is_finite() => self.write_text(out),
            Value::Double(_) | Value::Bytes(_) => {
                out.push('"');
                self.write_text(out);
                out.push('"');
            }
            Value::Array(items) => {
                out.push('[');
                for (position, item) in items.iter().enumerate() {
                    out.push_str(if position > 0 { "," } else { "" });
                    item.write_json(out);
                }
                out.push(']');
            }
            Value::Map(fields) => {
                out.push('{');
                for (position, (key, value)) in fields.iter().enumerate() {
                    out.push_str(if position > 0 { "," } else { "" });
                    write_json_text(key, out);
                    out.push(':');
                    value.write_json(out);
                }
                out.push('}');
            }
        }
    }

    pub fn write_signature(&self, out: &mut String) {
        match self {
            Value::Empty => out.push('n'),
            Value::Text(_) => out.push('s'),
            Value::Bool(_) => out.push('b'),
            Value::Int(_) => out.push('i'),
            Value::Double(_) => out.push('d'),
            Value::Bytes(_) => out.push('y'),
            Value::Array(items) => {
                out.push('[');
                items.iter().for_each(|item| item.write_signature(out));
                out.push(']');
            }
            Value::Map(fields) => {
                out.push('{');
                fields
                    .iter()
                    .for_each(|(_, value)| value.write_signature(out));
                out.push('}');
            }
        }
    }

    /// Takes one value's types off the front of `signature`. `None` if they do not describe `text`.
    pub fn restore(mut text: &str, signature: &mut &str) -> Option<Value<'static>> {
        if signature.starts_with(['[', '{']) {
            return read_json(&mut text, signature, 0).filter(|_| text.is_empty());
        }
        read_scalar(text, take_char(signature)?)
    }
}

/// Plain digits where they are short, an exponent beyond: the bounds are JavaScript's.
fn write_double(number: f64, out: &mut String) {
    let written = match number {
        f64::INFINITY => write!(out, "Infinity"),
        f64::NEG_INFINITY => write!(out, "-Infinity"),
        _ if number == 0.0 || (1e-6..1e21).contains(&number.abs()) => write!(out, "{number}"),
        _ => write!(out, "{number:e}"),
    };
    written.expect("writing to a string cannot fail");
}

fn write_json_text(text: &str, out: &mut String) {
    if text
        .bytes()
        .all(|byte| byte >= 0x20 && byte != b'"' && byte != b'\\')
    {
        out.extend(["\"", text, "\""]);
    } else {
        out.push_str(&serde_json::to_string(text).expect("any text is valid JSON text"));
    }
}

fn read_scalar(text: &str, letter: char) -> Option<Value<'static>> {
    Some(match letter {
        'n' => Value::Empty,
        's' => Value::Text(text.to_owned().into()),
        'b' => Value::Bool(text.parse().ok()?),
        'i' => Value::Int(text.parse().ok()?),
        'd' => Value::Double(text.parse().ok()?),
        'y' => Value::Bytes(BASE64.decode(text).ok()?.into()),
        _ => return None,
    })
}

/// Reads only what `write_json` writes. A general parser would lose repeated keys and the sign of
/// zero.
fn read_json(json: &mut &str, signature: &mut &str, depth: usize) -> Option<Value<'static>> {
    // Events and links wrap attributes in three more levels.
    if depth > Value::DEPTH_MAX + 3 {
        return None;
    }
    match take_char(signature)? {
        '[' => read_list(json, signature, ['[', ']'], |json, signature| {
            read_json(json, signature, depth + 1)
        })
        .map(Value::Array),
        '{' => read_list(json, signature, ['{', '}'], |json, signature| {
            let key = read_json_text(json)?;
            *json = json.strip_prefix(':')?;
            Some((key.into(), read_json(json, signature, depth + 1)?))
        })
        .map(Value::Map),
        letter if json.starts_with('"') => read_scalar(&read_json_text(json)?, letter),
        letter => {
            let text;
            (text, *json) = json.split_at(json.find([',', ']', '}'])?);
            read_scalar(text, letter)
        }
    }
}

fn read_list<T>(
    json: &mut &str,
    signature: &mut &str,
    [open, close]: [char; 2],
    read_item: impl Fn(&mut &str, &mut &str) -> Option<T>,
) -> Option<Vec<T>> {
    *json = json.strip_prefix(open)?;
    let mut items = Vec::new();
    while !signature.starts_with(close) {
        if !items.is_empty() {
            *json = json.strip_prefix(',')?;
        }
        items.push(read_item(json, signature)?);
    }
    take_char(signature);
    *json = json.strip_prefix(close)?;
    Some(items)
}

fn read_json_text(json: &mut &str) -> Option<String> {
    let mut texts = serde_json::Deserializer::from_str(json).into_iter::<String>();
    let text = texts.next()?.ok()?;
    *json = &json[texts.byte_offset()..];
    Some(text)
}

fn take_char(text: &mut &str) -> Option<char> {
    let first = text.chars().next()?;
    *text = &text[first.len_utf8()..];
    Some(first)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn text_is_what_the_interface_states() {
        let check = |value: Value, text: &str| assert_eq!(value.to_text(), text);
        check(Value::Double(1.0), "1");
        check(Value::Double(0.1), "0.1");
        check(Value::Double(1e300), "1e300");
        check(Value::Double(f64::NAN), "NaN");
        check(Value::Int(i64::MIN), "-9223372036854775808");
        check(Value::Bytes(b"hi".into()), "aGk=");
        check(
            Value::Array(vec!["a\"".into(), Value::Empty, Value::Bool(true)]),
            r#"["a\"",null,true]"#,
        );
        check(
            Value::Map(vec![("k".into(), Value::Double(f64::INFINITY))]),
            r#"{"k":"Infinity"}"#,
        );
    }

    fn any_value() -> impl Strategy<Value = Value<'static>> {
        let scalar = prop_oneof![
            Just(Value::Empty),
            any::<String>().prop_map(|text| Value::Text(text.into())),
            any::<bool>().prop_map(Value::Bool),
            any::<i64>().prop_map(Value::Int),
            prop::num::f64::ANY.prop_map(Value::Double),
            any::<Vec<u8>>().prop_map(|bytes| Value::Bytes(bytes.into())),
        ];
        scalar.prop_recursive(4, 32, 4, |inner| {
            let field = ("[a\"\n]{0,2}".prop_map(Cow::from), inner.clone());
            prop_oneof![
                prop::collection::vec(inner, 0..4).prop_map(Value::Array),
                prop::collection::vec(field, 0..4).prop_map(Value::Map),
            ]
        })
    }

    proptest! {
        #[test]
        fn text_and_signature_restore_the_value(value in any_value()) {
            let mut signature = String::new();
            value.write_signature(&mut signature);
            let restored = Value::restore(&value.to_text(), &mut signature.as_str());
            // Compared as printed, since NaN does not equal itself and -0 equals 0.
            prop_assert_eq!(format!("{restored:?}"), format!("{:?}", Some(value)));
        }
    }
}

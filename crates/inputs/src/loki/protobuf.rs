//! Loki's `PushRequest`, read in place.
//!
//! ```text
//! PushRequest { 1: Stream* }
//! Stream      { 1: labels, as `{a="b", c="d"}`; 2: Entry* }
//! Entry       { 1: Timestamp { 1: seconds; 2: nanos }; 2: line; 3: Pair* { 1: name; 2: value } }
//! ```

use stratum_ingest::WriteError;
use stratum_model::{Attributes, Nanos, SECOND, Value};

use super::streams::{Entry, METADATA_PAIRS_MAX, Streams};
use crate::wire::{Field, Fields, Malformed};

pub fn decode(request: &[u8], streams: &mut Streams) -> Result<(), WriteError> {
    for stream in fields(request, 1) {
        let stream = stream.and_then(Field::bytes).map_err(malformed)?;
        let labels = last(stream, 1).and_then(|it| it.map(Field::text).transpose());
        let labels = labels.map_err(malformed)?.unwrap_or_default();
        streams.begin(labels.len(), || read_labels(&labels))?;
        for entry in fields(stream, 2) {
            let entry = entry.and_then(Field::bytes).map_err(malformed)?;
            streams.push(entry.len(), || read_entry(entry).ok())?;
        }
    }
    Ok(())
}

fn malformed(Malformed(what): Malformed) -> WriteError {
    WriteError::Malformed(format!("not Loki's protobuf: {what}"))
}

/// Those with that number. The caller stops at an error.
fn fields(message: &[u8], wanted: u32) -> impl Iterator<Item = Result<Field<'_>, Malformed>> {
    let mut fields = Fields(message);
    std::iter::from_fn(move || fields.read().transpose()).filter_map(move |field| match field {
        Ok((number, field)) => (number == wanted).then_some(Ok(field)),
        Err(error) => Some(Err(error)),
    })
}

fn last(message: &[u8], wanted: u32) -> Result<Option<Field<'_>>, Malformed> {
    fields(message, wanted).try_fold(None, |_, field| field.map(Some))
}

/// As in Loki, labels that cannot be read fail the request, so that none is dropped unsaid.
fn read_labels(text: &str) -> Result<Attributes<'static>, WriteError> {
    let unreadable = Malformed(r#"a stream's labels are not like {a="b", c="d"}"#);
    labels(text.trim()).ok_or_else(|| malformed(unreadable))
}

fn labels(text: &str) -> Option<Attributes<'static>> {
    let mut rest = match text {
        "" => text,
        _ => text.strip_prefix('{')?.strip_suffix('}')?.trim(),
    };
    let mut labels = Vec::new();
    while !rest.is_empty() {
        let (name, after) = quoted(rest).or_else(|| {
            let (name, after) = rest.split_at(rest.find('=')?);
            Some((name.trim().to_owned(), after))
        })?;
        let (value, after) = quoted(after.trim_start().strip_prefix('=')?.trim_start())?;
        labels.push((name.into(), Value::Text(value.into())));
        rest = match after.trim_start() {
            "" => "",
            after => after.strip_prefix(',')?.trim_start(),
        };
    }
    Some(labels)
}

/// The string at the start, and what follows it. One with an escape that JSON lacks stays as written.
fn quoted(text: &str) -> Option<(String, &str)> {
    let mut is_escaped = false;
    let length = text.strip_prefix('"')?.find(|it| {
        let is_end = it == '"' && !is_escaped;
        is_escaped = it == '\\' && !is_escaped;
        is_end
    })?;
    let (string, after) = text.split_at(length + 2);
    let unescaped = serde_json::from_str(string).unwrap_or_else(|_| string[1..=length].to_owned());
    Some((unescaped, after))
}

fn read_entry(entry: &[u8]) -> Result<Entry<'_>, Malformed> {
    let text = |message, number| {
        Ok(last(message, number)?
            .map(Field::text)
            .transpose()?
            .unwrap_or_default())
    };
    let stamp = last(entry, 1)?.map_or(Ok(&[][..]), Field::bytes)?;
    let part = |number| Ok(last(stamp, number)?.map_or(Ok(0), Field::varint)? as Nanos);
    let metadata = fields(entry, 3).take(METADATA_PAIRS_MAX + 1).map(|pair| {
        let pair = pair?.bytes()?;
        Ok((text(pair, 1)?, Value::Text(text(pair, 2)?)))
    });
    Ok(Entry {
        time: part(1)?.saturating_mul(SECOND).saturating_add(part(2)?),
        line: text(entry, 2)?,
        metadata: metadata.collect::<Result<_, Malformed>>()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_label_is_read_or_the_request_fails() {
        let check = |text, expected: Option<&[(&'static str, &'static str)]>| {
            let pair = |&(name, value): &(&'static str, &'static str)| (name.into(), value.into());
            let expected = expected.map(|pairs| Vec::from_iter(pairs.iter().map(pair)));
            assert_eq!(read_labels(text).ok(), expected, "{text}");
        };
        check("", Some(&[]));
        check("{}", Some(&[]));
        check(r#"{a="b",c="",}"#, Some(&[("a", "b"), ("c", "")]));
        check(
            r#"{ app = "shop", "a.b"="c" }"#,
            Some(&[("app", "shop"), ("a.b", "c")]),
        );
        check(
            r#"{a="é\"=,\\", b="\x01"}"#,
            Some(&[("a", r#"é"=,\"#), ("b", r"\x01")]),
        );
        for text in ["a=\"b\"", "{a=b}", r#"{a="b" c="d"}"#, r#"{a="b}"#, "{a}"] {
            check(text, None);
        }
    }
}

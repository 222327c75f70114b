//! Loki's `PushRequest`, read in place.
//!
//! ```text
//! PushRequest { 1: Stream* }
//! Stream      { 1: labels, as `{a="b", c="d"}`; 2: Entry* }
//! Entry       { 1: Timestamp { 1: seconds; 2: nanos }; 2: line; 3: Pair* { 1: name; 2: value } }
//! ```

use stratum_ingest::WriteError;
use stratum_model::{Attributes, Nanos, SECOND, Value};

use super::streams::{Entry, Streams};
use crate::inputs::wire::{Field, Fields, Malformed};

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

fn read_labels(text: &str) -> Result<Attributes<'static>, WriteError> {
    if !(text.is_empty() || (text.starts_with('{') && text.ends_with('}'))) {
        return Err(malformed(Malformed("a stream's labels are not in braces")));
    }
    let pairs = stratum_extract::logfmt_fields(text);
    Ok(Vec::from_iter(pairs.map(|(name, value)| {
        (
            name.to_owned().into(),
            Value::Text(value.into_owned().into()),
        )
    })))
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
    let metadata = fields(entry, 3).map(|pair| {
        let pair = pair?.bytes()?;
        Ok((text(pair, 1)?, Value::Text(text(pair, 2)?)))
    });
    Ok(Entry {
        time: part(1)?.saturating_mul(SECOND).saturating_add(part(2)?),
        line: text(entry, 2)?,
        metadata: metadata.collect::<Result<_, Malformed>>()?,
    })
}

//! Loki's push in JSON, read one entry at a time.
//!
//! ```text
//! {"streams": [{"stream": {"a": "b"}, "values": [["1798776000000000000", "a line", {"c": "d"}]]}]}
//! ```

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, SeqAccess, Visitor},
};
use serde_json::value::RawValue;
use stratum_ingest::{Intake, WriteError};
use stratum_logparse::{Members, json_scalar, value_of};
use stratum_model::Attributes;

use super::streams::{Entry, METADATA_PAIRS_MAX, Streams};
use crate::{json_bytes, mended_bytes};

#[derive(Deserialize)]
struct Push<'r> {
    #[serde(borrow)]
    streams: &'r RawValue,
}

#[derive(Deserialize)]
struct Stream<'r> {
    #[serde(borrow)]
    stream: Option<&'r RawValue>,
    values: &'r RawValue,
}

pub fn decode(request: &[u8], intake: &mut Intake, keeps_lines: bool) -> Result<(), WriteError> {
    intake.hold_buffers(request.len() + mended_bytes(request))?;
    let (request, mut streams) = (
        String::from_utf8_lossy(request),
        Streams::new(intake, keeps_lines),
    );
    let push: Push = serde_json::from_str(&request).map_err(malformed)?;
    for_each(push.streams, |stream| {
        let Stream { stream, values } = serde_json::from_str(stream.get()).map_err(malformed)?;
        let labels = stream.map_or("{}", RawValue::get);
        streams.begin(labels.len(), || {
            read_pairs(labels, usize::MAX).map_err(malformed)
        })?;
        for_each(values, |entry| {
            streams.push(json_bytes(entry.get().as_bytes()), || {
                read_entry(entry.get())
            })
        })
    })
}

fn malformed(error: serde_json::Error) -> WriteError {
    WriteError::Malformed(format!("not Loki's JSON: {error}"))
}

fn read_pairs(object: &str, count_max: usize) -> serde_json::Result<Attributes<'static>> {
    let Members(members) = serde_json::from_str(object)?;
    let stated = members.into_iter().filter(|it| it.1.get() != "null");
    Ok(Vec::from_iter(stated.take(count_max).map(
        |(name, value)| (name.into_owned().into(), value_of(json_scalar(value.get()))),
    )))
}

fn read_entry(entry: &str) -> Option<Entry<'static>> {
    let parts: Vec<&RawValue> = serde_json::from_str(entry).ok()?;
    let (time, line, metadata) = match parts[..] {
        [time, line] => (time, line, "null"),
        [time, line, metadata] => (time, line, metadata.get()),
        _ => return None,
    };
    Some(Entry {
        time: time.get().trim_matches('"').parse().ok()?,
        line: match json_scalar(line.get()) {
            serde_json::Value::String(text) => text.into(),
            other => other.to_string().into(),
        },
        metadata: if metadata == "null" {
            Vec::new()
        } else {
            read_pairs(metadata, METADATA_PAIRS_MAX + 1).ok()?
        },
    })
}

/// Calls `visit` with each item of a list, and holds none.
fn for_each<'r>(
    list: &'r RawValue,
    visit: impl FnMut(&'r RawValue) -> Result<(), WriteError>,
) -> Result<(), WriteError> {
    struct Items<F>(F);

    impl<'r, F: FnMut(&'r RawValue) -> Result<(), WriteError>> Visitor<'r> for Items<F> {
        type Value = Result<(), WriteError>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'r>>(mut self, mut items: A) -> Result<Self::Value, A::Error> {
            while let Some(item) = items.next_element()? {
                if let Err(error) = (self.0)(item) {
                    // The parser wants the list to be read to its end.
                    while items.next_element::<IgnoredAny>()?.is_some() {}
                    return Ok(Err(error));
                }
            }
            Ok(Ok(()))
        }
    }

    let mut parser = serde_json::Deserializer::from_str(list.get());
    parser.deserialize_seq(Items(visit)).map_err(malformed)?
}

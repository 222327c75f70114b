//! Cuts the records of a forwarder that are over [`RECORD_BYTES_MAX`], since nobody could be told of their rejection.
//!
//! It rewrites the request's protobuf before that is decoded. So it builds no tree of a large record. What becomes of a record depends only on that record, its resource and its scope:
//!
//! 1. If the resource and the scope take over half of the limit, the record moves to a copy of its group, in which
//!    each of them is cut to a quarter. The records that fit keep theirs whole.
//! 2. Its values get the highest common limit under which it fits.
//! 3. If the lowest limit is not enough, its longest lists of events, links and attributes lose their last ones.
//!
//! What cannot be cut, as when it is malformed, is left for the decoder to reject.

use prost::encoding::{self, WireType, encode_key, encode_varint};
use stratum_ingest::WriteError;
use stratum_model::{KUBERNETES_SERVICE_KEYS, Signal, Value};

use super::{
    protobuf::each_message,
    schema::{self, Schema, Type},
};
use crate::{
    RECORD_BYTES_MAX,
    wire::{Field, Fields, Malformed},
};

/// The attribute `stratum.truncated`, which is true.
const MARK: &[u8] = b"\x0a\x11stratum.truncated\x12\x02\x10\x01";
/// Of a resource or a scope that has been cut.
const HEADER_BYTES_MAX: usize = RECORD_BYTES_MAX / 4;
/// No value is cut shorter, so ids and the starts of messages stay.
const VALUE_BYTES_MIN: usize = 256;
/// A list or a map may keep one member for so many bytes that a text may keep.
const BYTES_PER_MEMBER: usize = 8;
/// These attributes are neither cut nor dropped, and nor are those from which a service is inferred.
const KEPT_KEYS: [&str; 3] = ["log.record.uid", "stratum.line", "service.name"];

/// A request in which some records have been cut.
pub struct Cut<'a> {
    pub request: Vec<u8>,
    /// Those records as they were sent, each after its place in the new request, in order.
    pub whole_records: Vec<(usize, &'a [u8])>,
}

/// The body of a log's `record`, for its identity. One that is a list or a map stays encoded.
pub fn whole_body(record: &[u8]) -> Result<Value<'_>, Malformed> {
    let mut body = Value::Empty;
    each_message(record, 5, |value| {
        let mut fields = Fields(value);
        while let Some((number, field)) = fields.read()? {
            body = match number {
                1 => Value::Text(field.text()?),
                7 => Value::Bytes(field.bytes()?.into()),
                _ => Value::Bytes(value.into()),
            };
        }
        Ok::<_, Malformed>(())
    })?;
    Ok(body)
}

/// `None` if all its records fit. `hold` is told how much the new request takes, as it grows.
pub fn cut_to_fit<'a>(
    signal: Signal,
    request: &'a [u8],
    mut hold: impl FnMut(usize) -> Result<(), WriteError>,
) -> Result<Option<Cut<'a>>, WriteError> {
    if !has_oversized(request)? {
        return Ok(None);
    }
    let [of_resource, of_scope, of_record] = schema::nesting(signal);
    hold(request.len())?;
    let mut out = Vec::with_capacity(request.len());
    let (mut count, mut whole_records) = (0, Vec::new());
    each_message(request, 1, |resource| {
        let resource_bytes = header_bytes(resource)?;
        for cuts_headers in [false, true] {
            write_group(&mut out, 1, (resource, of_resource), cuts_headers, |out| {
                each_message(resource, 2, |scope| {
                    let sent = [resource_bytes, header_bytes(scope)?];
                    write_group(out, 2, (scope, of_scope), cuts_headers, |out| {
                        each_message(scope, 2, |record| {
                            if let Some(is_cut) =
                                write_record(out, (record, of_record), sent, cuts_headers)
                            {
                                whole_records.extend(is_cut.then_some((count, record)));
                                count += 1;
                            }
                            hold(out.capacity())
                        })
                    })
                })
            })?;
        }
        Ok::<_, WriteError>(())
    })?;
    Ok(Some(Cut {
        request: out,
        whole_records,
    }))
}

fn has_oversized(request: &[u8]) -> Result<bool, Malformed> {
    let mut has_any = false;
    if request.len() > RECORD_BYTES_MAX {
        each_message(request, 1, |resource| {
            let resource_bytes = header_bytes(resource)?;
            each_message(resource, 2, |scope| {
                let headers = resource_bytes + header_bytes(scope)?;
                each_message(scope, 2, |record| {
                    has_any |= headers + record.len() > RECORD_BYTES_MAX;
                    Ok::<_, Malformed>(())
                })
            })
        })?;
    }
    Ok(has_any)
}

/// Of a group's resource or scope and its schema URL, as the decoder counts them.
fn header_bytes(group: &[u8]) -> Result<usize, Malformed> {
    let mut bytes = 0;
    for number in [1, 3] {
        each_message(group, number, |part| {
            bytes += part.len();
            Ok::<_, Malformed>(())
        })?;
    }
    Ok(bytes)
}

/// Writes the `group` as the field `number`, unless it gets no `members`.
fn write_group(
    out: &mut Vec<u8>,
    number: u32,
    (group, schema): (&[u8], &Schema),
    cuts_header: bool,
    members: impl FnOnce(&mut Vec<u8>) -> Result<(), WriteError>,
) -> Result<(), WriteError> {
    let start = out.len();
    members(out)?;
    if out.len() == start {
        return Ok(());
    }
    let (header_start, mut fields) = (out.len(), Fields(group));
    while let Some((number, _, whole)) = read(&mut fields)? {
        if matches!(number, 1 | 3) {
            out.extend(whole);
        }
    }
    if cuts_header && let Some(cut) = fit(&out[header_start..], schema, HEADER_BYTES_MAX) {
        out.splice(header_start.., cut);
    }
    enclose(out, number, start);
    Ok(())
}

/// Writes the `record` if it belongs in this copy of its group, whose headers were `sent` with so many bytes.
/// Then it returns whether it was cut.
fn write_record(
    out: &mut Vec<u8>,
    (record, schema): (&[u8], &Schema),
    sent: [usize; 2],
    cuts_headers: bool,
) -> Option<bool> {
    let headers: usize = sent.iter().sum();
    let is_oversized = headers + record.len() > RECORD_BYTES_MAX;
    if cuts_headers != (is_oversized && headers > RECORD_BYTES_MAX / 2) {
        return None;
    }
    let start = out.len();
    let cut = is_oversized.then(|| {
        // First, since a line's name must be the last attribute.
        out.extend(MARK);
        let attributes = schema.0.iter().find(|it| it.0 == "attributes");
        enclose(out, attributes.expect("a record has them").1, start);
        let headers = if cuts_headers {
            2 * HEADER_BYTES_MAX
        } else {
            headers
        };
        fit(
            record,
            schema,
            RECORD_BYTES_MAX - headers - (out.len() - start),
        )
    });
    let cut = cut.flatten();
    out.extend(cut.as_deref().unwrap_or(record));
    enclose(out, 2, start);
    Some(cut.is_some())
}

/// Makes the bytes from `start` on the content of the field `number`.
fn enclose(out: &mut Vec<u8>, number: u32, start: usize) {
    let end = out.len();
    encode_key(number, WireType::LengthDelimited, out);
    encode_varint((end - start) as u64, out);
    let prefix_bytes = out.len() - end;
    out[start..].rotate_right(prefix_bytes);
}

/// A field's number, its value, and all its bytes.
type WholeField<'a> = (u32, Field<'a>, &'a [u8]);

fn read<'a>(fields: &mut Fields<'a>) -> Result<Option<WholeField<'a>>, Malformed> {
    let rest = fields.0;
    let found = fields.read()?;
    Ok(found.map(|(number, field)| (number, field, &rest[..rest.len() - fields.0.len()])))
}

/// The `message`, cut to `bytes_max`. `None` if it needs no cut, or none is enough.
fn fit(message: &[u8], schema: &Schema, bytes_max: usize) -> Option<Vec<u8>> {
    if message.len() <= bytes_max {
        return None;
    }
    let cut = |value_bytes, items| {
        let (mut out, limits) = (
            Vec::new(),
            Limits {
                value_bytes,
                items,
                bytes_max,
            },
        );
        limits.write(&mut out, message, schema, 0).map(|()| out)
    };
    let whole = bytes_max * BYTES_PER_MEMBER;
    highest(VALUE_BYTES_MIN, whole, |it| cut(it, usize::MAX))
        .or_else(|| highest(0, bytes_max, |it| cut(VALUE_BYTES_MIN, it)))
}

/// What `attempt` gives for the highest limit that it takes, to within 1%. That takes about twelve attempts.
fn highest<T>(mut low: usize, mut high: usize, attempt: impl Fn(usize) -> Option<T>) -> Option<T> {
    let mut best = attempt(low)?;
    while high - low > 1 + low / 128 {
        let middle = (low.max(1) * high).isqrt().max(low + 1);
        match attempt(middle) {
            Some(found) => (low, best) = (middle, found),
            None => high = middle,
        }
    }
    Some(best)
}

#[derive(Clone, Copy)]
struct Limits {
    /// Of each text, key and run of bytes.
    value_bytes: usize,
    /// Of each list of events, links or attributes.
    items: usize,
    /// Of the whole. An attempt ends there, so that it takes no longer for a larger record.
    bytes_max: usize,
}

impl Limits {
    /// `None` if the result is too large, or the `message` cannot be read. Unknown fields are left out.
    fn write(self, out: &mut Vec<u8>, message: &[u8], schema: &Schema, depth: usize) -> Option<()> {
        // A level of a map is three messages.
        if depth > 3 * Value::DEPTH_MAX {
            return None;
        }
        // By field number: how many a list has had, or the last value of a count.
        let (mut seen, mut dropped, mut fields) = ([0; 17], [0; 17], Fields(message));
        while let Some((number, field, whole)) = read(&mut fields).ok()? {
            let Some((name, _, kind)) = schema.0.iter().find(|it| it.1 == number) else {
                continue;
            };
            let (at, start) = (number as usize, out.len());
            let kind = match kind {
                Type::Repeated(kind) if *name != "attributes" || !is_kept(field.bytes().ok()?) => {
                    seen[at] += 1;
                    let count_max = match *name {
                        "values" => self.value_bytes / BYTES_PER_MEMBER,
                        _ => self.items,
                    };
                    if seen[at] > count_max {
                        dropped[at] += 1;
                        continue;
                    }
                    kind
                }
                kind => kind,
            };
            match kind {
                Type::Message(schema) => {
                    self.write(out, field.bytes().ok()?, schema, depth + 1)?;
                    enclose(out, number, start);
                }
                Type::Text | Type::Hex | Type::Base64 => {
                    out.extend(prefix(field.bytes().ok()?, self.value_bytes, kind));
                    enclose(out, number, start);
                }
                Type::Uint32 => {
                    seen[at] = field.uint32().ok()? as usize;
                    out.extend(whole);
                }
                _ => out.extend(whole),
            }
            (out.len() <= self.bytes_max).then_some(())?;
        }
        // OTLP has each count right after its list. Of two values of a field, the last holds.
        for (_, number, _) in schema.0.iter().filter(|it| it.0.starts_with("dropped")) {
            let at = *number as usize;
            if dropped[at - 1] > 0 {
                let count = u32::try_from(seen[at] + dropped[at - 1]).unwrap_or(u32::MAX);
                encoding::uint32::encode(*number, &count, out);
            }
        }
        (out.len() <= self.bytes_max).then_some(())
    }
}

fn is_kept(attribute: &[u8]) -> bool {
    let mut is_kept = false;
    let read = each_message(attribute, 1, |key| {
        let mut kept = KEPT_KEYS.iter().chain(&KUBERNETES_SERVICE_KEYS);
        is_kept = kept.any(|it| it.as_bytes() == key);
        Ok::<_, Malformed>(())
    });
    read.is_ok() && is_kept
}

/// A text ends with a whole character.
fn prefix<'a>(bytes: &'a [u8], bytes_max: usize, kind: &Type) -> &'a [u8] {
    if bytes.len() <= bytes_max {
        return bytes;
    }
    let is_start = |at: &usize| !matches!(kind, Type::Text) || bytes[*at] & 0xc0 != 0x80;
    let end = (bytes_max - 3..=bytes_max).rfind(is_start);
    &bytes[..end.unwrap_or(bytes_max)]
}

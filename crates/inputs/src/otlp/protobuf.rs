//! Decodes an OTLP export request one record at a time, borrowing its text.
//!
//! Generated code would first build the whole request as a tree, a hundred times the size of its
//! bytes at worst. This holds one record. It answers to prost in `tests.rs`: fields come in any
//! order, unknown ones are skipped, and a message that occurs twice is merged.

use std::mem::take;

use stratum_ingest::WriteError;
use stratum_model::{
    Attributes, EntityRef, Event, Link, Log, Nanos, Origin, Rejection, Signal, Span, SpanId,
    SpanKind, SpanStatus, TraceId, Value,
};

use crate::{
    EXPANDED_BYTES_MAX, RECORD_BYTES_MAX,
    wire::{Fields, Malformed},
};

/// Stands for a record, a header or a schema URL that could not be converted from JSON. It is the field
/// 19,000, which protobuf reserves, so no sender has it.
pub(super) const UNREADABLE: [u8; 4] = [0xc0, 0xa3, 0x09, 0];
/// It costs its record. Any other fault shows that the bytes are not what they are taken for.
const TOO_DEEP: Malformed = Malformed("a value is nested over 100 deep");

impl From<Malformed> for WriteError {
    fn from(Malformed(what): Malformed) -> Self {
        WriteError::Malformed(format!("not OTLP protobuf: {what}"))
    }
}

pub enum Decoded<'r, 'a> {
    /// The next record's origin may differ from the last one's.
    NewOrigin,
    /// Its `time` is 0 if it states none, even if it has an observed time.
    Log(&'r Origin<'a>, &'r mut Log<'a>),
    Span(&'r Origin<'a>, &'r mut Span<'a>),
    Rejected(Rejection),
    /// Follows the last record of each `ResourceLogs` or `ResourceSpans`.
    EndOfBlock,
}

pub fn decode<'a>(
    signal: Signal,
    request: &'a [u8],
    sink: impl FnMut(Decoded<'_, 'a>) -> Result<(), WriteError>,
) -> Result<(), WriteError> {
    let (origin, attributes) = Default::default();
    let mut decoder = Decoder {
        signal,
        sink,
        origin,
        attributes,
        expanded_bytes: 0,
    };
    each_message(request, 1, |resource_group| {
        decoder.resource_group(resource_group)
    })
}

struct Decoder<'a, Sink> {
    signal: Signal,
    sink: Sink,
    origin: Origin<'a>,
    /// Lent to each record in turn.
    attributes: Attributes<'a>,
    expanded_bytes: usize,
}

// `ResourceLogs`, `ResourceSpans`, `ScopeLogs` and `ScopeSpans` are all groups of one shape: a
// header in field 1, members in field 2 and a schema URL in field 3. The header may come last, so
// each group is walked twice.
impl<'a, Sink: FnMut(Decoded<'_, 'a>) -> Result<(), WriteError>> Decoder<'a, Sink> {
    fn resource_group(&mut self, group: &'a [u8]) -> Result<(), WriteError> {
        let origin = &mut self.origin;
        origin.resource.clear();
        origin.entity_refs.clear();
        origin.resource_dropped_attributes = 0;
        let (header, schema_url) = read_header(group, Header::default(), |resource| {
            merge_resource(resource, origin)
        })?;
        origin.resource_schema_url = schema_url;
        each_message(group, 2, |scope_group| {
            self.scope_group(scope_group, header)
        })?;
        (self.sink)(Decoded::EndOfBlock)
    }

    fn scope_group(&mut self, group: &'a [u8], resource: Header) -> Result<(), WriteError> {
        let origin = &mut self.origin;
        origin.scope_attributes.clear();
        (
            origin.scope_name,
            origin.scope_version,
            origin.scope_dropped_attributes,
        ) = Default::default();
        let (header, schema_url) =
            read_header(group, resource, |scope| merge_scope(scope, origin))?;
        origin.scope_schema_url = schema_url;
        (self.sink)(Decoded::NewOrigin)?;
        each_message(group, 2, |record| {
            let bytes = record.len() + header.bytes;
            if bytes > RECORD_BYTES_MAX {
                return (self.sink)(Decoded::Rejected(Rejection::TooLarge));
            }
            if header.is_unreadable || record == UNREADABLE {
                return (self.sink)(Decoded::Rejected(Rejection::Unreadable));
            }
            self.expanded_bytes += bytes;
            if self.expanded_bytes > EXPANDED_BYTES_MAX {
                return Err(WriteError::TooLarge(
                    "its records, each with its resource, are over 2 GiB".into(),
                ));
            }
            self.record(record)
        })
    }

    fn record(&mut self, record: &'a [u8]) -> Result<(), WriteError> {
        self.attributes.clear();
        let attributes = take(&mut self.attributes);
        self.attributes = match self.signal {
            Signal::Logs => {
                let mut log = Log {
                    attributes,
                    ..Log::default()
                };
                (self.sink)(match unless_too_deep(read_log(record, &mut log))? {
                    Some(()) => Decoded::Log(&self.origin, &mut log),
                    None => Decoded::Rejected(Rejection::Unreadable),
                })?;
                log.attributes
            }
            Signal::Spans => {
                let mut span = Span {
                    attributes,
                    ..Span::new(TraceId([0; 16]), SpanId([0; 8]))
                };
                (self.sink)(match unless_too_deep(read_span(record, &mut span))? {
                    Some(true) => Decoded::Span(&self.origin, &mut span),
                    Some(false) => Decoded::Rejected(Rejection::InvalidIds),
                    None => Decoded::Rejected(Rejection::Unreadable),
                })?;
                span.attributes
            }
        };
        Ok(())
    }
}

fn unless_too_deep<T>(read: Result<T, Malformed>) -> Result<Option<T>, Malformed> {
    match read {
        Err(TOO_DEEP) => Ok(None),
        read => read.map(Some),
    }
}

/// Calls `visit` with each message in the field `wanted`.
pub(super) fn each_message<'a, E: From<Malformed>>(
    message: &'a [u8],
    wanted: u32,
    mut visit: impl FnMut(&'a [u8]) -> Result<(), E>,
) -> Result<(), E> {
    let mut fields = Fields(message);
    while let Some((number, field)) = fields.read()? {
        if number == wanted {
            visit(field.bytes()?)?;
        }
    }
    Ok(())
}

/// What the headers of the groups around a record come to, with their schema URLs.
#[derive(Clone, Copy, Default)]
struct Header {
    bytes: usize,
    is_unreadable: bool,
}

/// Adds a group's header to the `outer` one, and gives its schema URL. It is left unread once too
/// large.
fn read_header<'a>(
    group: &'a [u8],
    outer: Header,
    mut merge: impl FnMut(&'a [u8]) -> Result<(), Malformed>,
) -> Result<(Header, std::borrow::Cow<'a, str>), Malformed> {
    let (mut bytes, mut schema_url) = (0, Default::default());
    let (mut fields, mut is_unreadable) = (Fields(group), outer.is_unreadable);
    while let Some((number, field)) = fields.read()? {
        if matches!(number, 1 | 3) {
            bytes += field.bytes()?.len();
        }
        match number {
            _ if bytes > RECORD_BYTES_MAX => {}
            1 | 3 if field.bytes()? == UNREADABLE => is_unreadable = true,
            1 => is_unreadable |= unless_too_deep(merge(field.bytes()?))?.is_none(),
            3 => schema_url = field.text()?,
            _ => {}
        }
    }
    bytes += outer.bytes;
    let header = Header {
        bytes,
        is_unreadable,
    };
    Ok((header, schema_url))
}

/// Runs the arm of each field's number, and skips fields that have none.
macro_rules! match_fields {
    ($message:expr, |$field:ident| { $($number:literal => $arm:expr),+ $(,)? }) => {{
        let mut fields = Fields($message);
        while let Some((number, $field)) = fields.read()? {
            match number {
                $($number => $arm,)+
                _ => {}
            }
        }
    }};
}

fn merge_resource<'a>(message: &'a [u8], origin: &mut Origin<'a>) -> Result<(), Malformed> {
    match_fields!(message, |field| {
        1 => push_attribute(field.bytes()?, &mut origin.resource, 0)?,
        2 => origin.resource_dropped_attributes = field.uint32()?,
        3 => origin.entity_refs.push(read_entity_ref(field.bytes()?)?),
    });
    Ok(())
}

fn read_entity_ref(message: &[u8]) -> Result<EntityRef, Malformed> {
    let mut entity = EntityRef::default();
    match_fields!(message, |field| {
        1 => entity.schema_url = field.text()?.into(),
        2 => entity.kind = field.text()?.into(),
        3 => entity.id_keys.push(field.text()?.into()),
        4 => entity.description_keys.push(field.text()?.into()),
    });
    Ok(entity)
}

fn merge_scope<'a>(message: &'a [u8], origin: &mut Origin<'a>) -> Result<(), Malformed> {
    match_fields!(message, |field| {
        1 => origin.scope_name = field.text()?,
        2 => origin.scope_version = field.text()?,
        3 => push_attribute(field.bytes()?, &mut origin.scope_attributes, 0)?,
        4 => origin.scope_dropped_attributes = field.uint32()?,
    });
    Ok(())
}

fn read_log<'a>(message: &'a [u8], log: &mut Log<'a>) -> Result<(), Malformed> {
    match_fields!(message, |field| {
        1 => log.time = field.fixed64()? as Nanos,
        2 => log.severity_number = field.varint()? as i32,
        3 => log.severity_text = field.text()?,
        5 => merge_value(field.bytes()?, &mut log.body, 0)?,
        6 => push_attribute(field.bytes()?, &mut log.attributes, 0)?,
        7 => log.dropped_attributes = field.uint32()?,
        8 => log.flags = field.fixed32()?,
        9 => log.trace_id = TraceId::from_bytes(field.bytes()?),
        10 => log.span_id = SpanId::from_bytes(field.bytes()?),
        11 => log.observed_time = Some(field.fixed64()? as Nanos).filter(|&time| time != 0),
        12 => log.event_name = field.text()?,
    });
    Ok(())
}

/// Tells whether the span has valid ids.
fn read_span<'a>(message: &'a [u8], span: &mut Span<'a>) -> Result<bool, Malformed> {
    let (mut trace_id, mut span_id, mut end) = (None, None, 0);
    match_fields!(message, |field| {
        1 => trace_id = TraceId::from_bytes(field.bytes()?),
        2 => span_id = SpanId::from_bytes(field.bytes()?),
        3 => span.trace_state = field.text()?,
        4 => span.parent_span_id = SpanId::from_bytes(field.bytes()?),
        5 => span.name = field.text()?,
        6 => span.kind = SpanKind::from_number(field.varint()? as i32),
        7 => span.start = field.fixed64()? as Nanos,
        8 => end = field.fixed64()?,
        9 => push_attribute(field.bytes()?, &mut span.attributes, 0)?,
        10 => span.dropped_attributes = field.uint32()?,
        11 => span.events.push(read_event(field.bytes()?)?),
        12 => span.dropped_events = field.uint32()?,
        13 => span.links.push(read_link(field.bytes()?)?),
        14 => span.dropped_links = field.uint32()?,
        15 => match_fields!(field.bytes()?, |field| {
            2 => span.status_message = field.text()?,
            3 => span.status = SpanStatus::from_number(field.varint()? as i32),
        }),
        16 => span.flags = field.fixed32()?,
    });
    span.duration_ns = Span::duration_between(span.start as u64, end);
    let Some(ids) = trace_id.zip(span_id) else {
        return Ok(false);
    };
    (span.trace_id, span.span_id) = ids;
    Ok(true)
}

fn read_event(message: &[u8]) -> Result<Event<'_>, Malformed> {
    let mut event = Event::default();
    match_fields!(message, |field| {
        1 => event.time = field.fixed64()? as Nanos,
        2 => event.name = field.text()?,
        3 => push_attribute(field.bytes()?, &mut event.attributes, 0)?,
        4 => event.dropped_attributes = field.uint32()?,
    });
    Ok(event)
}

fn read_link(message: &[u8]) -> Result<Link<'_>, Malformed> {
    let mut link = Link::default();
    match_fields!(message, |field| {
        1 => link.trace_id = field.bytes()?.into(),
        2 => link.span_id = field.bytes()?.into(),
        3 => link.trace_state = field.text()?,
        4 => push_attribute(field.bytes()?, &mut link.attributes, 0)?,
        5 => link.dropped_attributes = field.uint32()?,
        6 => link.flags = field.fixed32()?,
    });
    Ok(link)
}

fn push_attribute<'a>(
    message: &'a [u8],
    attributes: &mut Attributes<'a>,
    depth: usize,
) -> Result<(), Malformed> {
    let (mut key, mut value) = Default::default();
    match_fields!(message, |field| {
        1 => key = field.text()?,
        2 => merge_value(field.bytes()?, &mut value, depth)?,
    });
    attributes.push((key, value));
    Ok(())
}

fn merge_value<'a>(
    message: &'a [u8],
    value: &mut Value<'a>,
    depth: usize,
) -> Result<(), Malformed> {
    if depth >= Value::DEPTH_MAX {
        return Err(TOO_DEEP);
    }
    match_fields!(message, |field| {
        1 => *value = Value::Text(field.text()?),
        2 => *value = Value::Bool(field.varint()? != 0),
        3 => *value = Value::Int(field.varint()? as i64),
        4 => *value = Value::Double(f64::from_bits(field.fixed64()?)),
        5 => {
            let mut items = if let Value::Array(items) = take(value) { items } else { Vec::new() };
            each_message(field.bytes()?, 1, |item| merge_value(item, items.push_mut(Value::Empty), depth + 1))?;
            *value = Value::Array(items);
        },
        6 => {
            let mut entries = if let Value::Map(entries) = take(value) { entries } else { Vec::new() };
            each_message(field.bytes()?, 1, |entry| push_attribute(entry, &mut entries, depth + 1))?;
            *value = Value::Map(entries);
        },
        7 => *value = Value::Bytes(field.bytes()?.into()),
        // An index into a string table, which only profiles have. OTLP says to take it as absent.
        8 => *value = Value::Empty,
    });
    Ok(())
}

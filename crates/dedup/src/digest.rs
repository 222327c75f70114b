//! Hashes of records, from which ids are made: 128 bits of keyed BLAKE3.
//!
//! What is hashed is the decoded record, so the hash does not depend on how a sender spelled it:
//! JSON or protobuf, with its fields and the keys of its maps in any order. Every field of variable length is preceded by its
//! length, and every message by a tag, so different records never give the same input.
//!
//! Stored ids depend on every byte of this. `ids_never_change` holds some.

use stratum_model::{
    Attributes, Log, Origin, Signal, Span, Tenant, Value, attribute, kubernetes_service,
};

pub(crate) const SERVICE_KEY: &str = "service.name";

/// Says what a hash is of.
#[derive(Clone, Copy)]
pub(crate) enum Tag {
    Service = 1,
    Resource = 2,
    Scope = 3,
    Log = 4,
    LogWithUid = 5,
    Span = 6,
    Pair = 7,
    Occurrence = 8,
    Block = 9,
    Request = 10,
    HalfPair = 11,
    Place = 15,
    // 16 is taken by ids that counted copies.
    Mark = 17,
    Tie = 18,
    Line = 20,
    Sent = 21,
    Moved = 22,
    RowlessPair = 23,
    Key = 30,
    Loss = 31,
}

/// Whether a sender has left `value` unset, whichever type it gave it.
pub(crate) fn is_blank(value: &Value) -> bool {
    match value {
        Value::Empty => true,
        Value::Text(text) => text.is_empty(),
        Value::Bytes(bytes) => bytes.is_empty(),
        Value::Array(items) => items.is_empty(),
        Value::Map(entries) => entries.is_empty(),
        Value::Bool(_) | Value::Int(_) | Value::Double(_) => false,
    }
}

/// Hashes the records of one request.
#[derive(Clone)]
pub(crate) struct Hasher {
    /// A hash of the tenant, the signal and the idempotency key.
    key: [u8; 32],
    input: Vec<u8>,
    /// A stack of the positions of the entries of the maps that are being hashed.
    positions: Vec<usize>,
}

impl Hasher {
    pub fn new(tenant: &Tenant, signal: Signal, idempotency_key: Option<&[u8]>) -> Self {
        let mut hasher = Self {
            key: [0; 32],
            input: Vec::new(),
            positions: Vec::new(),
        };
        hasher
            .text(tenant.as_str())
            .text(signal.name())
            .bytes(idempotency_key.unwrap_or_default());
        hasher.key = blake3::hash(&hasher.input).into();
        hasher
    }

    pub fn memory_bytes(&self) -> usize {
        self.input.capacity() + self.positions.capacity() * size_of::<usize>()
    }

    /// The hash of a list of other hashes or numbers.
    pub fn combine(&mut self, tag: Tag, words: impl IntoIterator<Item = u128>) -> u128 {
        self.begin(tag);
        for word in words {
            self.word(word);
        }
        self.finish()
    }

    /// That of the next occurrence of a record or a pair in its block, which it counts.
    pub fn occurrence(&mut self, first: u128, count: &mut u32) -> u128 {
        match std::mem::replace(count, *count + 1) {
            0 => first,
            before => self.combine(Tag::Occurrence, [first, before.into()]),
        }
    }

    pub fn service(&mut self, origin: &Origin) -> u128 {
        let name = attribute(&origin.resource, SERVICE_KEY);
        let name = name.unwrap_or(&Value::Empty);
        self.begin(Tag::Service).value(name).finish()
    }

    /// The service within which a uid is unique, which is that of its row. A span's ids are unique
    /// everywhere, so it need not depend on Kubernetes' attributes, which a Collector may add between tries.
    pub fn service_of_uid(&mut self, origin: &Origin) -> u128 {
        let stated = attribute(&origin.resource, SERVICE_KEY);
        if stated.is_none_or(|it| *it == Value::Empty)
            && let Some(name) = kubernetes_service(&origin.resource)
        {
            return self.begin(Tag::Service).value(&name.into()).finish();
        }
        self.service(origin)
    }

    /// A line of a file is known by its name alone (`line`).
    pub fn line(&mut self, name: &Value) -> u128 {
        self.begin(Tag::Line).value(name).finish()
    }

    pub fn resource(&mut self, origin: &Origin) -> u128 {
        self.begin(Tag::Resource)
            .attributes(&origin.resource)
            .number(origin.resource_dropped_attributes)
            .text(&origin.resource_schema_url);
        let mut entities = Vec::from_iter(origin.entity_refs.iter().map(|it| {
            let keys = [&it.id_keys, &it.description_keys].map(Vec::from_iter);
            (&it.schema_url, &it.kind, keys)
        }));
        let keys = entities.iter_mut().flat_map(|it| &mut it.2);
        keys.for_each(|keys| keys.sort_unstable());
        entities.sort_unstable();
        for (schema_url, kind, keys) in entities {
            self.text(schema_url).text(kind);
            for keys in keys {
                self.length(keys.len());
                for key in keys {
                    self.text(key);
                }
            }
        }
        self.finish()
    }

    /// Covers the `resource` too.
    pub fn scope(&mut self, resource: u128, origin: &Origin) -> u128 {
        self.begin(Tag::Scope)
            .word(resource)
            .text(&origin.scope_name)
            .text(&origin.scope_version)
            .attributes(&origin.scope_attributes)
            .number(origin.scope_dropped_attributes)
            .text(&origin.scope_schema_url)
            .finish()
    }

    /// A log without a uid is known only by all that it says.
    pub fn log(&mut self, scope: u128, log: &Log) -> u128 {
        let Log {
            time,
            observed_time,
            severity_number,
            severity_text,
            body,
            attributes,
            dropped_attributes,
            flags,
            trace_id,
            span_id,
            event_name,
        } = log;
        self.begin(Tag::Log)
            .word(scope)
            .number(*time)
            .number(observed_time.unwrap_or(0))
            .length(*severity_number as u32 as usize)
            .text(severity_text)
            .value(body)
            .attributes(attributes)
            .length(*dropped_attributes as usize)
            .length(*flags as usize)
            .bytes(trace_id.as_ref().map_or(&[], |id| &id.0))
            .bytes(span_id.as_ref().map_or(&[], |id| &id.0))
            .text(event_name)
            .finish()
    }

    /// Leaves out what a Collector may add or change between tries: attributes, the rest of the
    /// resource, and the observed time. Careless senders reuse a uid, so that alone is not enough.
    pub fn log_with_uid(&mut self, service: u128, uid: &Value, log: &Log) -> u128 {
        self.begin(Tag::LogWithUid)
            .word(service)
            .value(uid)
            .number(log.time)
            .value(&log.body);
        // An event often has no body, and says with its name what happened.
        if is_blank(&log.body) {
            self.text(&log.event_name);
        }
        self.finish()
    }

    /// As for a log with a uid.
    pub fn span(&mut self, service: u128, span: &Span) -> u128 {
        self.begin(Tag::Span)
            .word(service)
            .bytes(&span.trace_id.0)
            .bytes(&span.span_id.0)
            .bytes(span.parent_span_id.as_ref().map_or(&[], |id| &id.0))
            .number(span.start)
            .number(span.duration_ns)
            .length(span.kind as usize)
            .text(&span.name)
            .finish()
    }

    fn begin(&mut self, tag: Tag) -> &mut Self {
        self.input.clear();
        self.input.push(tag as u8);
        self
    }

    fn finish(&self) -> u128 {
        let hash: [u8; 32] = blake3::keyed_hash(&self.key, &self.input).into();
        u128::from_le_bytes(hash.as_chunks().0[0])
    }

    fn word(&mut self, word: u128) -> &mut Self {
        self.input.extend(word.to_le_bytes());
        self
    }

    fn number(&mut self, number: impl Into<i64>) -> &mut Self {
        self.input.extend(number.into().to_le_bytes());
        self
    }

    /// As a varint, since the time that hashing takes grows with its input.
    fn length(&mut self, mut length: usize) -> &mut Self {
        while length >= 0x80 {
            self.input.push(length as u8 | 0x80);
            length >>= 7;
        }
        self.input.push(length as u8);
        self
    }

    fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.length(bytes.len()).input.extend_from_slice(bytes);
        self
    }

    fn text(&mut self, text: &str) -> &mut Self {
        self.bytes(text.as_bytes())
    }

    /// Of a repeated key only the last value is stored, and so only that is hashed.
    fn attributes(&mut self, attributes: &Attributes) -> &mut Self {
        self.entries(attributes, false)
    }

    /// The values of a repeated key stay in the order in which they were sent.
    fn entries(&mut self, entries: &Attributes, keeps_repeats: bool) -> &mut Self {
        let start = self.positions.len();
        self.positions.extend(0..entries.len());
        self.positions[start..].sort_unstable_by_key(|&at| (&entries[at].0, at));
        if !keeps_repeats {
            debug_assert_eq!(start, 0, "attributes lie in no other map");
            self.positions.dedup_by(|later, kept| {
                let is_repeat = entries[*later].0 == entries[*kept].0;
                *kept = if is_repeat { *later } else { *kept };
                is_repeat
            });
        }
        let end = self.positions.len();
        self.length(end - start);
        for at in start..end {
            let (key, value) = &entries[self.positions[at]];
            self.text(key).value(value);
        }
        self.positions.truncate(start);
        self
    }

    fn value(&mut self, value: &Value) -> &mut Self {
        match value {
            Value::Empty => self.length(0),
            Value::Text(text) => self.length(1).text(text),
            Value::Bool(flag) => self.length(2).length(usize::from(*flag)),
            Value::Int(number) => self.length(3).number(*number),
            // JSON has only one NaN.
            Value::Double(number) if number.is_nan() => self.length(4),
            Value::Double(number) => self.length(5).number(number.to_bits() as i64),
            Value::Bytes(bytes) => self.length(6).bytes(bytes),
            Value::Array(items) => items
                .iter()
                .fold(self.length(7).length(items.len()), Self::value),
            Value::Map(entries) => self.length(8).entries(entries, true),
        }
    }
}

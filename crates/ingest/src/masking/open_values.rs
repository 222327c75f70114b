//! The values of listed keys that logs of one request have left open, and that the logs after them may go on with.
//!
//! The lines of a service's writers may alternate, so only the writer that opened a value ends it. Its further lines may
//! yet come under another resource, as when a shipper's labels depend on the line. So a writer that has not been seen
//! since inherits the service's last open value, until it writes a line that is no part of it.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use stratum_format::{Additions, RowsBuilder};
use stratum_mask::OpenValue;
use stratum_model::{Log, Origin, attribute};

/// The attributes that tell apart the writers of one resource.
const STREAM_KEYS: [&str; 4] = ["stream", "log.iostream", "log.file.name", "log.file.path"];

/// By the names of services, as they were sent.
#[derive(Default)]
pub(super) struct OpenValues(HashMap<String, OfService>);

#[derive(Default)]
struct OfService {
    by_writer: HashMap<u64, Option<OpenValue>>,
    last_opener: u64,
}

/// Who wrote a log.
#[derive(Clone, Copy)]
pub(super) struct Writer<'r, 'a> {
    pub origin: &'r Origin<'a>,
    pub log: &'r Log<'a>,
    pub additions: &'r Additions<'a>,
}

impl OpenValues {
    /// The one that this `writer`'s log may go on with.
    pub fn of(&self, writer: Writer) -> Option<OpenValue> {
        if self.0.is_empty() {
            return None;
        }
        let service = self.0.get(&RowsBuilder::service_of(writer.origin))?;
        match service.by_writer.get(&writer.hash()) {
            Some(own) => *own,
            None => service.by_writer[&service.last_opener].map(OpenValue::for_another_writer),
        }
    }

    /// Notes what is `open` after that log, and whether any `was_open` before it.
    pub fn set(&mut self, writer: Writer, was_open: bool, open: Option<OpenValue>) {
        if was_open || open.is_some() {
            let service = RowsBuilder::service_of(writer.origin);
            let (service, writer) = (self.0.entry(service).or_default(), writer.hash());
            service.by_writer.insert(writer, open);
            if !was_open {
                service.last_opener = writer;
            }
        }
    }
}

impl Writer<'_, '_> {
    fn hash(self) -> u64 {
        let (mut hasher, mut scratch) = (DefaultHasher::new(), String::new());
        for (key, value) in &self.origin.resource {
            (key, value.text(&mut scratch)).hash(&mut hasher);
        }
        for key in STREAM_KEYS {
            let parsed = || attribute(&self.additions.attributes, key);
            let value = attribute(&self.log.attributes, key).or_else(parsed);
            value.map(|it| it.text(&mut scratch)).hash(&mut hasher);
        }
        hasher.finish()
    }
}

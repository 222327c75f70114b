//! Loki's streams and entries as logs, whichever encoding they came in.

use std::borrow::Cow;

use stratum_dedup::SentLine;
use stratum_ingest::{Intake, Sent, WriteError};
use stratum_logparse::{Message, TraceIds, may_be_one_trace, rename_taken_keys};
use stratum_logql::stored::{PUSHED_KEYS, PUSHED_LINE, pushed_keys};
use stratum_model::{Attributes, Level, Log, Nanos, Rejection, TraceId, Value, attribute};

use crate::{
    EXPANDED_BYTES_MAX, RECORD_BYTES_MAX,
    parsing::{IN_UTC, Stated, Writer, mark_assumed_zone},
};

/// Without a `service_name`, Loki takes the first of these.
#[rustfmt::skip]
const SERVICE_LABELS: [&str; 10] = [
    "service", "app", "application", "name", "app_kubernetes_io_name", "container", "container_name",
    "component", "workload", "job",
];
const HOST_LABELS: [&str; 4] = ["host", "hostname", "host_name", "host.name"];
const LEVEL_LABELS: [&str; 3] = ["level", "severity", "detected_level"];

/// Of an entry's metadata, where Loki allows 128. An empty pair is two bytes as sent, and 200 in memory.
pub const METADATA_PAIRS_MAX: usize = 1024;

pub struct Entry<'a> {
    /// 0 if it states none.
    pub time: Nanos,
    pub line: Cow<'a, str>,
    /// A reader may stop one beyond [`METADATA_PAIRS_MAX`].
    pub metadata: Attributes<'a>,
}

pub struct Streams<'i> {
    writer: Writer<'i>,
    /// Whether the store's level allows what LogQL needs: see [`stratum_logql::stored`].
    keeps_lines: bool,
    /// What the current stream's labels say.
    labels: Stated,
    service_name: Option<String>,
    likely_service: Option<String>,
    host: Option<String>,
    has_host_name: bool,
    level: Option<String>,
    ids: TraceIds,
    label_bytes: usize,
    expanded_bytes: usize,
}

impl<'i> Streams<'i> {
    pub fn new(intake: &'i mut Intake, keeps_lines: bool) -> Self {
        Self {
            writer: Writer::new(intake),
            keeps_lines,
            labels: Stated::default(),
            service_name: None,
            likely_service: None,
            host: None,
            has_host_name: false,
            level: None,
            ids: TraceIds::default(),
            label_bytes: 0,
            expanded_bytes: 0,
        }
    }

    /// The labels take so many `bytes` of the request. They are not read if no entry can be stored with them.
    pub fn begin(
        &mut self,
        bytes: usize,
        read_labels: impl FnOnce() -> Result<Attributes<'static>, WriteError>,
    ) -> Result<(), WriteError> {
        self.label_bytes = bytes;
        let labels = if bytes > RECORD_BYTES_MAX {
            Vec::new()
        } else {
            read_labels()?
        };
        self.service_name = first_of(&labels, &["service_name", "service.name"]);
        self.likely_service = first_of(&labels, &SERVICE_LABELS);
        self.host = first_of(&labels, &HOST_LABELS);
        self.has_host_name = first_of(&labels, &["host.name"]).is_some();
        self.level = level_of(&labels);
        self.ids = TraceIds::default();
        self.ids.offer_attributes(&labels);
        self.labels = Stated::of(&labels);
        self.writer.begin_source(labels);
        Ok(())
    }

    /// Likewise for an entry. It is `None` if it cannot be read.
    pub fn push<'a>(
        &mut self,
        bytes: usize,
        read_entry: impl FnOnce() -> Option<Entry<'a>>,
    ) -> Result<(), WriteError> {
        let bytes = bytes + self.label_bytes;
        if bytes > RECORD_BYTES_MAX {
            self.writer.intake().reject(Rejection::TooLarge);
            return Ok(());
        }
        self.expanded_bytes += bytes;
        if self.expanded_bytes > EXPANDED_BYTES_MAX {
            return Err(WriteError::TooLarge(
                "its lines, each with its labels, are over 2 GiB".into(),
            ));
        }
        match read_entry() {
            Some(entry) if entry.metadata.len() > METADATA_PAIRS_MAX => {
                self.writer.intake().reject(Rejection::TooLarge)
            }
            Some(entry) => self.store(entry)?,
            None => self.writer.intake().reject(Rejection::Unreadable),
        }
        Ok(())
    }

    fn store(&mut self, entry: Entry) -> Result<(), WriteError> {
        let Entry {
            time,
            line,
            metadata,
        } = entry;
        let mut message = Message::read(&line, IN_UTC);
        if time == 0 {
            mark_assumed_zone(&mut message, IN_UTC.zone);
        }
        let mut record = message.into_record(&line, Some(time).filter(|it| *it != 0));
        let (content, mut ids) = (&mut record.content, TraceIds::default());
        ids.offer_attributes(&metadata);
        let is_whole = |it: &TraceId| it.0[..8] != [0; 8];
        let trace_id = (ids.trace_id()).filter(|it| is_whole(it) || content.trace_id.is_none());
        let span_id = ids.span_id();
        content.trace_id = content
            .trace_id
            .or(self.ids.trace_id().filter(|_| trace_id.is_none()));
        let is_of_its_trace = |other| may_be_one_trace(trace_id.or(content.trace_id), other);
        let of_labels = (self.ids.span_id()).filter(|_| is_of_its_trace(self.ids.trace_id()));
        let foreign_span = (content
            .span_id
            .take_if(|_| !may_be_one_trace(trace_id, content.trace_id)))
        .map(|it| it.to_string());
        content.span_id = content.span_id.or(of_labels.filter(|_| span_id.is_none()));
        for (key, own) in [
            (
                "service",
                displace(&mut content.service, self.service_name.clone()),
            ),
            ("host", displace(&mut content.host, self.host.clone())),
            ("trace_id", displace(&mut content.trace_id, trace_id)),
            (
                "span_id",
                displace(&mut content.span_id, span_id).or(foreign_span),
            ),
        ] {
            let mut pair = own.map(|it| (key.into(), it.into()));
            rename_taken_keys(pair.as_mut_slice(), |key, _| {
                content.attributes.iter().any(|it| it.0 == key)
            });
            content.attributes.extend(pair);
        }
        content.level_text = (content.level_text.take().or_else(|| level_of(&metadata)))
            .or_else(|| self.level.clone());
        let stated = Stated::of(&metadata);
        self.labels.outrank(&mut content.attributes);
        stated.outrank(&mut content.attributes);
        content.attributes.retain(|it| !stated.has(&it.0));
        let pairs = metadata
            .iter()
            .map(|(key, value)| (key.to_string(), value.to_text().into()));
        content.attributes.extend(pairs);
        if self.keeps_lines {
            let attributes = &mut content.attributes;
            rename_taken_keys(attributes, |key, _| {
                [PUSHED_KEYS, PUSHED_LINE].contains(&key)
            });
            let of_metadata = &attributes[attributes.len() - metadata.len()..];
            let keys = pushed_keys(of_metadata.iter().map(|it| &*it.0), self.has_host_name);
            attributes.push((PUSHED_KEYS.into(), keys.into()));
            if record.body != line {
                attributes.push((PUSHED_LINE.into(), line.as_ref().into()));
            }
        }
        let sent = Log {
            time,
            body: Value::Text(line),
            // A `log.record.uid` among them must not name it: that would hold across all streams, since labels
            // state no `service.name`.
            attributes: vec![("metadata".into(), Value::Map(metadata))],
            ..Log::default()
        };
        // The ack counts the rejections.
        let service = self
            .service_name
            .as_deref()
            .or(self.likely_service.as_deref());
        let sent = (Sent::Unnamed(sent), &[SentLine::default()][..]);
        self.writer.push(sent, record, service).map(drop)
    }
}

/// Puts what is `stated` in the place of a line's `own` value. Returns that, if it was another.
fn displace<T: PartialEq + ToString>(own: &mut Option<T>, stated: Option<T>) -> Option<String> {
    let former = own.replace(stated?)?;
    (own.as_ref() != Some(&former)).then(|| former.to_string())
}

fn first_of(labels: &Attributes, keys: &[&str]) -> Option<String> {
    keys.iter()
        .find_map(|key| Some(attribute(labels, key)?.to_text()).filter(|it| !it.is_empty()))
}

fn level_of(labels: &Attributes) -> Option<String> {
    first_of(labels, &LEVEL_LABELS).filter(|it| Level::from_text(it).is_some())
}

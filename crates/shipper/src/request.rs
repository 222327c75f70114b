//! Lines as the logs of OTLP requests.

use std::{collections::BTreeMap, time::Duration};

use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    common::v1::{AnyValue, KeyValue, any_value},
    logs::v1::{LogRecord, ResourceLogs, ScopeLogs},
    resource::v1::Resource,
};
use prost::Message;
use serde_json::Value;
use stratum_logparse::{
    Calendar, Content, LastParts, Parser, RECORD_BYTES_MAX, Record, Sequel, Splitter,
};
use stratum_model::Nanos;

use super::{
    file_identity::{Uid, Uids, uid},
    parsing,
    source::Source,
};

const FILE_NAME_KEY: &str = "log.file.name";

/// The service and the host, if a line names them.
type Origin = (Option<String>, Option<String>);

pub struct Encoder {
    service: String,
    pub host: Option<String>,
    /// Further attributes of the resource.
    pub resource: Vec<(&'static str, String)>,
    /// For the attribute `log.file.name` of each log.
    pub file_name: Option<String>,
    /// Whether the nodes take the text of a line that has no uid, as those of a pipe have none.
    pub sends_unnamed_texts: bool,
    /// So many lines may have been sent by a release that read `[]` as text.
    pub earlier_lines: u64,
    calendar: Calendar,
    splitter: Splitter<Option<Uid>>,
    parser: Parser<Option<Uid>>,
    /// `None` for a pipe.
    uids: Option<Uids>,
}

/// A closed request. Encoding it costs as much as reading its lines did, and any thread can do that.
pub struct Request {
    records: Vec<Record<Option<Uid>>>,
    service: String,
    host: Option<String>,
    resource: Vec<(&'static str, String)>,
    file_name: Option<String>,
}

impl Encoder {
    /// The node accepts logs up to `age_max` old.
    pub fn new(
        service: String,
        host: Option<String>,
        calendar: Calendar,
        age_max: Duration,
        uids: Option<Uids>,
    ) -> Self {
        Self {
            service,
            host,
            resource: Vec::new(),
            file_name: None,
            sends_unnamed_texts: false,
            earlier_lines: 0,
            calendar,
            splitter: Splitter::default(),
            parser: Parser::new(calendar, age_max),
            uids,
        }
    }

    pub fn look_ahead_in(&mut self, source: &Source) {
        parsing::look_ahead(&mut self.parser, source);
    }

    /// See [`Parser::began_in_repeated_hour`].
    pub fn began_in_repeated_hour(&self) -> bool {
        self.parser.began_in_repeated_hour()
    }

    /// See [`Parser::share_memory_among`].
    pub fn share_memory_among(&mut self, files: usize) {
        self.parser.share_memory_among(files);
    }

    /// See [`Parser::forget_refused_time`].
    pub fn forget_refused_time(&mut self) {
        self.parser.forget_refused_time();
    }

    /// In the open request, where each line of a stack trace counts.
    pub fn records(&self) -> u64 {
        self.parser.lines() as u64
    }

    /// Of the open request, roughly.
    pub fn bytes(&self) -> usize {
        self.parser.bytes().max(self.parser.line_bytes())
    }

    /// How many lines of the closed requests seem to state a time that they were not given.
    pub fn unread_times(&self) -> u64 {
        self.parser.unread_times()
    }

    /// Whether a log waits for its end, such as a line that a container's runtime cut.
    pub fn holds_cut_line(&self) -> bool {
        self.splitter.is_holding() || self.parser.holds_cut_line()
    }

    /// See [`Parser::last_parts`].
    pub fn last_parts(&self) -> LastParts<Option<Uid>> {
        self.parser.last_parts()
    }

    /// See [`Parser::inherit`].
    pub fn inherit(&mut self, parts: LastParts<Option<Uid>>) {
        self.parser.inherit(parts);
    }

    /// Leaves for a later run that line, and any stack trace which it or the `unfinished` piece would continue.
    pub fn leave_what_is_cut(&mut self, unfinished: Option<&[u8]>) {
        self.parser.end_uncut_logs(unfinished);
        self.parser.forget_log();
        self.splitter.finish(|_, _| ());
        self.parser.forget_cut_line();
    }

    /// See [`Parser::wait_for_next_line`].
    pub fn wait_for_next_line(&self) -> Option<Duration> {
        self.parser.wait_for_next_line()
    }

    /// See [`Parser::holds_uncut_log`].
    pub fn holds_uncut_log(&self, unfinished: Option<&[u8]>) -> bool {
        self.parser.holds_uncut_log(unfinished)
    }

    /// See [`Parser::end_log`].
    pub fn end_log(&mut self) {
        self.parser.end_log();
    }

    /// See [`Parser::end_uncut_logs`].
    pub fn end_uncut_logs(&mut self, unfinished: Option<&[u8]>) {
        self.parser.end_uncut_logs(unfinished);
    }

    /// Of a file, so far.
    pub fn lines(&self) -> u64 {
        self.uids.as_ref().map_or(0, |it| it.fingerprint.lines())
    }

    /// At least so many lines are in closed requests, with no log partly so.
    pub fn closed_lines(&self) -> u64 {
        let of_cut_line = self.holds_cut_line().then_some(self.parser.bookmark);
        match self.parser.bookmark_of_open_log().or(of_cut_line) {
            _ if self.records() > 0 => 0,
            bookmark => bookmark.unwrap_or(self.lines()),
        }
    }

    /// Has the next `piece` divided as any earlier sender of it did.
    fn prepare_for(&mut self, piece: &[u8]) {
        self.splitter.accepts_empty_arrays = self.lines() >= self.earlier_lines;
        // A position counts pieces, so it could not lie between two logs within one.
        self.parser.joins_stack_traces = !self.splitter.splits(piece);
    }

    pub fn uids(&mut self) -> &mut Uids {
        self.uids.as_mut().expect("a file's lines have uids")
    }

    /// Adds a line, or a piece of a long one, to the open request. A blank line makes no record.
    /// The bytes before `start` are left out, though its uid and all later ones cover them.
    pub fn push_from(&mut self, piece: &[u8], start: usize) {
        // The release before stored each part of a cut line under its own uid. If it was interrupted, the node may have
        // the last part alone, and would take the joined line for stored.
        self.parser.joins_cut_lines =
            !(self.uids.as_ref()).is_some_and(Uids::may_have_been_sent_earlier);
        self.prepare_for(piece);
        if !self.holds_cut_line() {
            self.parser.bookmark = self.lines();
        }
        let mut parse = |text: &[u8], uid| self.parser.push(text, uid);
        if start == 0 {
            self.splitter
                .push(piece, uids_in(piece, &mut self.uids), parse);
        } else {
            self.splitter.finish(&mut parse);
            parse(&piece[start..], uids_in(piece, &mut self.uids)(None));
        }
    }

    /// Adds any whole logs within a last line that may yet grow, as where lines end in a return.
    pub fn push_unfinished(&mut self, piece: &[u8]) {
        self.prepare_for(piece);
        let parse = |text: &[u8], uid| self.parser.push(text, uid);
        (self.splitter).push_unfinished(piece, uids_in(piece, &mut self.uids), parse);
    }

    /// For a piece of a file that is not to be sent.
    pub fn skip(&mut self, piece: &[u8]) {
        self.splitter.accepts_empty_arrays = self.lines() >= self.earlier_lines;
        match self.splitter.is_active() {
            true => (self.splitter).push(piece, uids_in(piece, &mut self.uids), |_, _| ()),
            false => self.uids().skip(piece),
        }
    }

    /// Closes the open request. If lines follow, some may wait for the next.
    pub fn take_request(&mut self, sequel: Sequel) -> Request {
        if sequel == Sequel::End {
            (self.splitter).finish(|text, uid| self.parser.push(text, uid));
        }
        let mut records = self.parser.take(sequel);
        if self.uids.is_none() && !self.sends_unnamed_texts {
            records.iter_mut().for_each(|it| it.line = None);
        }
        parsing::announce_zone(self.calendar.zone, self.parser.last_local_time());
        Request {
            records,
            service: self.service.clone(),
            host: self.host.clone(),
            resource: self.resource.clone(),
            file_name: self.file_name.clone(),
        }
    }
}

/// Of the piece and its parts, as a [`Splitter`] asks for them.
fn uids_in(piece: &[u8], uids: &mut Option<Uids>) -> impl FnMut(Option<usize>) -> Option<Uid> {
    move |end| {
        uids.as_mut().map(|uids| match end {
            Some(end) => uids.next_part(&piece[..end]),
            None => uids.next(piece),
        })
    }
}

impl Request {
    pub fn records(&self) -> u64 {
        let further = self.records.iter().flat_map(|it| &it.further_lines);
        (self.records.len() + further.filter(|it| it.tag.is_some()).count()) as u64
    }

    /// Of the records that have one, in their order.
    pub fn times(&self) -> impl Iterator<Item = Nanos> {
        self.records.iter().filter_map(|it| it.time)
    }

    /// As OTLP's protobuf.
    pub fn encode(self) -> Vec<u8> {
        // The node gives these their times, in the order of the request. So only neighbours share a group.
        let mut untimed: Vec<(Origin, Vec<LogRecord>)> = Vec::new();
        let mut timed: BTreeMap<Origin, Vec<LogRecord>> = BTreeMap::new();
        for mut record in self.records {
            let origin = (record.content.service.take(), record.content.host.take());
            let logs = match record.time {
                Some(_) => timed.entry(origin).or_default(),
                None => match untimed.last_mut() {
                    Some((last, logs)) if *last == origin => logs,
                    _ => &mut untimed.push_mut((origin, Vec::new())).1,
                },
            };
            let further = take_further_lines(&mut record);
            for (separator, mut line) in [(None, record)].into_iter().chain(further) {
                let (uid, text) = (line.tag.take(), line.line.take());
                let log = logs.push_mut(log_of(line));
                if let Some(name) = &self.file_name
                    && !log.attributes.iter().any(|it| it.key == FILE_NAME_KEY)
                {
                    (log.attributes).push(attribute(FILE_NAME_KEY.into(), name.as_str().into()));
                }
                let text = text.filter(|it| log.encoded_len() + it.len() <= RECORD_BYTES_MAX);
                match (uid, text) {
                    (Some(uid), text) => uid.attach(log, separator, text),
                    (None, Some(text)) => uid::attach_text(log, text),
                    (None, None) => {}
                }
            }
        }
        let by_origin = untimed.into_iter().chain(timed);
        let resource_logs = by_origin.map(|((service, host), logs)| {
            let service = (
                "service.name",
                service.unwrap_or_else(|| self.service.clone()),
            );
            let host = host
                .or_else(|| self.host.clone())
                .map(|host| ("host.name", host));
            let attributes = [service]
                .into_iter()
                .chain(host)
                .chain(self.resource.iter().cloned())
                .map(|(key, name)| attribute(key.into(), name.into()));
            ResourceLogs {
                resource: Some(Resource {
                    attributes: attributes.collect(),
                    ..Resource::default()
                }),
                scope_logs: vec![ScopeLogs {
                    log_records: logs,
                    ..ScopeLogs::default()
                }],
                ..ResourceLogs::default()
            }
        });
        let request = ExportLogsServiceRequest {
            resource_logs: resource_logs.collect(),
        };
        request.encode_to_vec()
    }
}

/// Makes a record of each further line that has a uid, so that the node can join those that are new to it. Each comes
/// with the line feeds before it, and has what it needs of the first line in case that is stored already.
fn take_further_lines(
    record: &mut Record<Option<Uid>>,
) -> impl Iterator<Item = (Option<String>, Record<Option<Uid>>)> + use<> {
    let (first, mut lines) = (&record.content, Vec::new());
    let stream = Vec::from_iter(first.attributes.iter().find(|it| it.0 == "stream").cloned());
    while let Some(line) = record.further_lines.pop_if(|it| it.tag.is_some()) {
        let body = record.body.split_off(line.start);
        let separator = record
            .body
            .split_off(record.body.trim_end_matches('\n').len());
        let mut content = Content::default();
        (content.trace_id, content.span_id) = (first.trace_id, first.span_id);
        (content.level_text, content.attributes) = (first.level_text.clone(), stream.clone());
        let line = Record {
            time: line.time,
            body,
            line: None,
            content,
            tag: line.tag,
            further_lines: Vec::new(),
            may_continue: true,
        };
        lines.push((Some(separator), line));
    }
    lines.into_iter().rev()
}

fn log_of<T>(record: Record<T>) -> LogRecord {
    let content = record.content;
    let attributes = content.attributes.into_iter();
    LogRecord {
        time_unix_nano: record.time.unwrap_or(0) as u64,
        severity_text: content.level_text.unwrap_or_default(),
        body: Some(any_value(record.body.into())),
        attributes: attributes
            .map(|(key, value)| attribute(key, value))
            .collect(),
        trace_id: content.trace_id.map(|id| id.0.to_vec()).unwrap_or_default(),
        span_id: content.span_id.map(|id| id.0.to_vec()).unwrap_or_default(),
        ..LogRecord::default()
    }
}

fn attribute(key: String, value: Value) -> KeyValue {
    KeyValue {
        key,
        value: Some(any_value(value)),
        ..KeyValue::default()
    }
}

fn any_value(value: Value) -> AnyValue {
    let value = match value {
        Value::String(text) => any_value::Value::StringValue(text),
        Value::Bool(truth) => any_value::Value::BoolValue(truth),
        _ if let Some(integer) = value.as_i64() => any_value::Value::IntValue(integer),
        _ if let Some(float) = value.as_f64().filter(|_| value.is_f64()) => {
            any_value::Value::DoubleValue(float)
        }
        other => any_value::Value::StringValue(other.to_string()),
    };
    AnyValue { value: Some(value) }
}

//! `POST /api/v1/lines`: text or JSON lines, read as `stratum ingest` reads a pipe.

use std::time::Duration;

use axum::{
    Json,
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use http::HeaderMap;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_catalog::Level;
use stratum_dedup::{SentLine, are_certain};
use stratum_http::{Node, access::Principal, failure::Failure, openapi::Operation};
use stratum_ingest::{Intake, Sent, WriteError};
use stratum_logparse::{
    Calendar, Message, Parser, Record, Sequel, Splitter, pieces, text_of_bytes,
};
use stratum_model::{Log, Signal};

use super::{
    export::{self, ACK, Packing},
    names::{LineNames, sample_of},
    parsing::{IN_UTC, Writer},
};

/// Of the records that the parser holds before they become rows.
const PARSED_BYTES_MAX: usize = 256 << 10;

/// What became of the lines.
#[derive(Serialize, JsonSchema)]
struct LinesStored {
    /// Now, or by an earlier try. A line with its stack trace counts as one.
    stored: u32,
    /// These can never be stored.
    rejected: u32,
    /// Why.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    /// Stored lines that may state a time which was not read.
    unread_times: u64,
    /// `UTC`, if a time stated no zone and the request gave none either.
    #[serde(skip_serializing_if = "Option::is_none")]
    assumed_zone: Option<&'static str>,
}

struct Parameters {
    service: Option<String>,
    host: Option<String>,
    calendar: Calendar,
    has_zone: bool,
}

pub fn about(it: &mut Operation) {
    it.id("post_v1_text_lines")
        .summary("Stores lines of text or JSON, and reads their times, levels and fields")
        .optional::<String>("service", "For lines that name none.")
        .optional::<String>("host", "For lines that name none.")
        .optional::<String>(
            "zone",
            "Of times that state none, as `-05:00` or `America/New_York`. UTC by default.",
        )
        .optional::<String>(
            "date_order",
            "Of dates such as `03/04/27`, which are not read without it: `ymd`, `dmy` or `mdy`.",
        )
        .header("Content-Encoding", "`gzip` or `zstd`.")
        .header(
            "Idempotency-Key",
            "Lets a retry be known, whatever its times.",
        )
        .takes_text("text/plain", "ERROR timeout from the bank shard=3\n")
        .gives::<LinesStored>();
}

pub async fn handle(State(node): State<Node>, principal: Principal, request: Request) -> Response {
    let (head, body) = request.into_parts();
    let query = head.uri.query().unwrap_or_default().to_owned();
    let has_key = export::idempotency_key(&head.headers).is_some();
    let input = Parameters::of(&query).and_then(|parameters| {
        let age_max = node.ingester()?.age_max().unwrap_or(Duration::MAX);
        let level = node.catalog()?.level();
        let decoder = move |text: bytes::Bytes, intake: &mut Intake| {
            let is_known = has_key || has_certain_times(&text, parameters.calendar, level);
            let names = is_known.then(|| LineNames::of(&query, &text));
            decode(&text, &parameters, names, age_max, level, intake)
        };
        Ok((Packing::of_http(&head.headers)?, decoder))
    });
    match export::export(&node, principal, Signal::Logs, input, &head, body).await {
        Ok((ack, read)) => {
            let rejections = ack.rejections();
            let reply = LinesStored {
                stored: read.stored - rejections.total(),
                rejected: rejections.total(),
                reason: (rejections.total() > 0).then(|| rejections.to_string()),
                ..read
            };
            (ACK, Json(reply)).into_response()
        }
        Err(failure) => refuse(failure, &head.headers),
    }
}

pub fn refuse(failure: Failure, _: &HeaderMap) -> Response {
    failure.for_export().into_response()
}

impl Parameters {
    fn of(query: &str) -> Result<Self, Failure> {
        let mut parameters = Self {
            service: None,
            host: None,
            calendar: IN_UTC,
            has_zone: false,
        };
        for (name, value) in url::form_urlencoded::parse(query.as_bytes()) {
            match &*name {
                _ if value.is_empty() => {}
                "service" => parameters.service = Some(value.into()),
                "host" => parameters.host = Some(value.into()),
                // An offset's `+` is a space in a URL.
                "zone" => {
                    parameters.has_zone = true;
                    parameters.calendar.zone =
                        (value.replace(' ', "+").parse()).map_err(Failure::invalid)?
                }
                "date_order" => {
                    parameters.calendar.date_order = Some(value.parse().map_err(Failure::invalid)?)
                }
                _ => {
                    let message = format!(
                        "the parameters are service, host, zone and date_order, and not {name}"
                    );
                    return Err(Failure::invalid(message));
                }
            }
        }
        Ok(parameters)
    }
}

/// Returns the reply as it is if no line is rejected.
fn decode(
    text: &[u8],
    parameters: &Parameters,
    names: Option<LineNames>,
    age_max: Duration,
    level: Level,
    intake: &mut Intake,
) -> Result<LinesStored, WriteError> {
    if matches!(text, [0x1f, 0x8b, 8, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..]) {
        let message = "it is compressed, so give Content-Encoding: gzip or zstd";
        return Err(WriteError::Malformed(message.into()));
    }
    if matches!(
        text,
        [0xff, 0xfe, ..]
            | [0xfe, 0xff, ..]
            | [1..=255, 0, 1..=255, 0, 1..=255, 0, ..]
            | [0, 1..=255, 0, 1..=255, 0, 1..=255, ..]
    ) {
        let message = "it is UTF-16, so convert it to UTF-8";
        return Err(WriteError::Malformed(message.into()));
    }
    let (mut writer, mut count) = (Writer::new(intake), 0);
    let mut parser = Parser::new(parameters.calendar, age_max);
    // The node keeps the order of equal times, across requests too.
    parser.spreads_equal_times = false;
    parser.joins_stack_traces = level >= Level::JOINED_LINES;
    let mut store = |parser: &mut Parser<Tag>, sequel| {
        for mut record in parser.take(sequel) {
            let content = &mut record.content;
            content.host = content.host.take().or_else(|| parameters.host.clone());
            let last_line = record.further_lines.last().map_or(record.tag, |it| it.tag);
            // Without a name or a time it has no identity, whatever its text.
            let sent = match &names {
                Some(names) => Sent::Named(last_line.name(names)),
                None => Sent::Unnamed(Log::default()),
            };
            let lines = lines_of(&record, names.as_ref());
            // The ack counts the rejections.
            (writer.push((sent, &lines), record, parameters.service.as_deref())?).ok();
            count += 1;
        }
        Ok::<_, WriteError>(())
    };
    let (mut waiting_bytes, mut outcome) = (0, Ok(()));
    let [service, host] = [&parameters.service, &parameters.host]
        .map(|it| it.as_deref().unwrap_or_default().as_bytes());
    split(text, level, |text, place| {
        if outcome.is_err() {
            return;
        }
        let digest = SentLine::digest_of([service, host, text.trim_ascii_end()]);
        parser.push(text, Tag { place, digest });
        if parser.bytes() > waiting_bytes + PARSED_BYTES_MAX {
            outcome = store(&mut parser, Sequel::Lines);
            waiting_bytes = parser.bytes();
        }
    });
    outcome?;
    store(&mut parser, Sequel::End)?;
    let is_assumed = parser.last_local_time().is_some() && !parameters.has_zone;
    Ok(LinesStored {
        stored: count,
        rejected: 0,
        reason: None,
        unread_times: parser.unread_times(),
        assumed_zone: is_assumed.then_some("UTC"),
    })
}

/// What was sent for a `record`. Nothing here but the grouping may depend on the parser.
fn lines_of(record: &Record<Tag>, names: Option<&LineNames>) -> Vec<SentLine> {
    let names = names.filter(|_| !record.further_lines.is_empty());
    let line = |tag: Tag, time, may_continue| SentLine {
        digest: Some(tag.digest),
        name: names.map(|it| tag.name(it)),
        time,
        may_continue,
        has_own_name: false,
    };
    let further = record
        .further_lines
        .iter()
        .map(|it| line(it.tag, it.own_time, true));
    let first = line(record.tag, None, record.may_continue);
    std::iter::once(first).chain(further).collect()
}

/// Only a time that a line states by itself counts. One that the frames of a stack trace borrow would
/// pass for the sign of a coarse clock.
fn has_certain_times(text: &[u8], calendar: Calendar, level: Level) -> bool {
    let mut times = Vec::new();
    split(sample_of(text), level, |line, _| {
        times.extend(Message::read(&text_of_bytes(line), calendar).time);
    });
    are_certain(times)
}

/// The number of a record's line, and where it ends there if that has several.
type Place = (usize, Option<usize>);

/// What a line carries through the parser.
#[derive(Clone, Copy)]
struct Tag {
    place: Place,
    /// See [`SentLine::digest`].
    digest: u128,
}

impl Tag {
    fn name(self, names: &LineNames) -> String {
        match self.place {
            (line, None) => names.of_line(line),
            (line, Some(end)) => names.of_part(line, end),
        }
    }
}

fn split(text: &[u8], level: Level, mut take: impl FnMut(&[u8], Place)) {
    let mut splitter = Splitter::default();
    splitter.accepts_empty_arrays = level >= Level::JOINED_LINES;
    for (number, piece) in pieces(text).enumerate() {
        splitter.push(piece, |end| (number, end), &mut take);
    }
    splitter.finish(take);
}

//! What one line says by itself, in whichever format.

use serde_json::Value;
use stratum_model::{Level, Nanos};

use crate::{
    containers,
    fields::without_colours,
    header,
    json::{Content, Objects},
    layout::Offer,
    limits::LINE_BYTES_MAX,
    pairs,
    record::Record,
    stamp::Calendar,
    syslog,
    time_zone::TimeZone,
};

/// Reads the lines of one source.
#[derive(Default)]
pub(crate) struct LineReader {
    objects: Objects,
}

impl LineReader {
    pub fn read(&mut self, line: &str, calendar: Calendar) -> (Offer, Content) {
        // Neither a byte order mark nor a return to the margin is part of a header.
        let line = line.trim_start_matches(['\u{feff}', '\r']);
        if let Some((mut offer, mut content)) = self.objects.read(line, calendar) {
            if content.wraps_a_line
                && let Some(wrapped) = content.message.take()
            {
                self.read_wrapped(&wrapped, &mut offer, &mut content, calendar);
                content.message = Some(wrapped);
            }
            return (offer, content);
        }
        let mut offer = header::read(line, calendar);
        if line.starts_with(['<', '\x1b'])
            && let line = without_colours(line)
            && line.starts_with('<')
            && let Some(syslog::Header { text, .. }) = syslog::Header::of(&line)
        {
            let mut content = pairs::read(&line[..line.len() - text.len()], &offer, calendar);
            let (inner_offer, inner, _) = self.read_inner(text, calendar);
            // A program's output has one priority, whatever it says.
            // The name of a host or of a program is no level, though it may be `info`.
            let stated = match inner_offer.certain_level() {
                Some(_) => &inner_offer,
                None => &header::read(&line[..=line.find('>').unwrap_or(0)], calendar),
            };
            offer.levels = stated.levels;
            offer.prefers_second_level = stated.prefers_second_level;
            offer.time = offer.time.or(inner_offer.time);
            content.add(inner);
            return (offer, content);
        }
        let Some((stream, wrapped)) = containers::within_cri(line) else {
            let content = pairs::read(line, &offer, calendar);
            return (offer, content);
        };
        let mut content = Content {
            attributes: vec![("stream".into(), stream.into())],
            ..Content::default()
        };
        self.read_wrapped(wrapped, &mut offer, &mut content, calendar);
        (offer, content)
    }

    /// What a program's `line` within another says, and whether it is JSON.
    fn read_inner(&mut self, line: &str, calendar: Calendar) -> (Offer, Content, bool) {
        match self.objects.read(line, calendar) {
            Some((offer, content)) => (offer, content, true),
            None => {
                let offer = header::read(line, calendar);
                let content = pairs::read(line, &offer, calendar);
                (offer, content, false)
            }
        }
    }

    /// A container's runtime states the time, and the program's `line` all else.
    fn read_wrapped(
        &mut self,
        line: &str,
        offer: &mut Offer,
        content: &mut Content,
        calendar: Calendar,
    ) {
        let (inner_offer, inner, is_object) = self.read_inner(line, calendar);
        let beats_priority = content.has_only_priority && inner_offer.certain_level().is_some();
        if offer.levels[0].is_none() || beats_priority || (is_object && !content.wraps_a_line) {
            offer.levels = inner_offer.levels;
            offer.prefers_second_level = inner_offer.prefers_second_level;
        }
        content.add(inner);
    }
}

/// What a text says that has no neighbours to settle a doubt, as the body of an OTLP log.
#[derive(Debug, Default)]
pub struct Message {
    pub time: Option<Nanos>,
    /// That time states no zone, and was read in the calendar's.
    pub is_time_local: bool,
    /// What it has in place of a `time`, and would count if the lines around it had one there too.
    pub doubtful_time: Option<Nanos>,
    pub level: Option<Level>,
    pub content: Content,
    /// The keys of those attributes that a document has only in the text of its message.
    pub keys_of_text: Vec<String>,
}

impl Message {
    /// Only what is beyond doubt counts. Of a text over [`LINE_BYTES_MAX`], only the header and the origin are read.
    pub fn read(text: &str, calendar: Calendar) -> Self {
        let start = &text[..text.floor_char_boundary(LINE_BYTES_MAX)];
        // An object may name its service anywhere.
        let line = if begins_an_object(start.as_bytes()) {
            text
        } else {
            start
        };
        let (offer, content) = LineReader::default().read(line, calendar);
        Self::of((
            offer,
            if start == text {
                content
            } else {
                content.origin()
            },
        ))
    }

    /// As [`Self::read`], but the program and the host of a header are the service and the host.
    pub fn read_syslog(text: &str, calendar: Calendar) -> Self {
        let mut message = Self::read(text, calendar);
        let content = &mut message.content;
        // One that begins with a time of ISO 8601 may be a sentence.
        for (key, stated) in syslog::Header::of(text)
            .filter(|_| !text.starts_with(|it: char| it.is_ascii_digit()))
            .into_iter()
            .flat_map(syslog::Header::fields)
        {
            match key {
                syslog::PROGRAM_KEY => content.service = Some(stated.into()),
                syslog::HOST_KEY => content.host = Some(stated.into()),
                _ => continue,
            }
            content.attributes.retain(|it| it.0 != key);
        }
        message
    }

    /// A shipper's JSON object, whose message is a line that may state what the object does not. `None` if
    /// it is no object.
    pub fn read_document(json: &str, calendar: Calendar) -> Option<Self> {
        let mut document = Self::of(Objects::default().read_whole(json, calendar)?);
        let is_unparsed = document.level.is_none() || document.content.has_only_priority;
        if let Some(text) = &document.content.message
            && (is_unparsed || document.time.is_none())
        {
            let line = Self::read(text, calendar);
            if document.time.is_none() {
                (document.time, document.is_time_local) = (line.time, line.is_time_local);
            }
            if is_unparsed {
                document.level = line.level.or(document.level);
                let own = document.content.attributes.len();
                document.content.add(line.content);
                let added = document.content.attributes[own..].iter();
                document.keys_of_text = added.map(|it| it.0.clone()).collect();
            }
        }
        Some(document)
    }

    /// The record of the `text` that was read. A `time` that its sender states outranks its own.
    pub fn into_record(mut self, text: &str, time: Option<Nanos>) -> Record<()> {
        let time = time.or(self.time);
        self.content.settle_time(time);
        self.content.settle_level(self.level);
        let message = self.content.take_message();
        Record {
            further_lines: Vec::new(),
            may_continue: false,
            time,
            line: message.is_some().then(|| text.to_owned()),
            body: message.unwrap_or_else(|| text.to_owned()),
            content: self.content,
            tag: (),
        }
    }

    fn of((offer, content): (Offer, Content)) -> Self {
        Self {
            time: offer.time.filter(|it| !it.is_guess).map(|it| it.time),
            is_time_local: offer.time.is_some_and(|it| !it.is_guess && it.is_local),
            doubtful_time: (offer.time.filter(|it| it.is_guess && !offer.is_indented))
                .map(|it| it.time),
            level: offer.certain_level(),
            content,
            keys_of_text: Vec::new(),
        }
    }
}

pub fn begins_an_object(line: &[u8]) -> bool {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    line.trim_ascii_start().starts_with(b"{")
}

/// A field's value, which is a scalar, as an attribute's.
pub fn value_of(field: Value) -> stratum_model::Value<'static> {
    use stratum_model::Value::{Bool, Double, Int, Text};
    match field {
        Value::String(text) => Text(text.into()),
        Value::Bool(truth) => Bool(truth),
        _ if let Some(integer) = field.as_i64() => Int(integer),
        _ if let Some(float) = field.as_f64().filter(|_| field.is_f64()) => Double(float),
        other => Text(other.to_string().into()),
    }
}

/// The time that a line states, if no other line is needed to be sure of that. Its zone may be wrong.
pub fn certain_time(line: &str) -> Option<Nanos> {
    let calendar = Calendar {
        zone: TimeZone::Offset(chrono::FixedOffset::east_opt(3600)?),
        date_order: None,
        written: None,
    };
    let time = match Objects::default().read(line, calendar) {
        Some((offer, _)) => offer.time.filter(|it| !it.is_guess),
        None => header::read(line, calendar).time.filter(|it| it.is_proved),
    };
    Some(time?.time)
}

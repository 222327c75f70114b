//! Masks a log, whose texts are related: its fields may come from its body, and its body from a line or the log before.
//!
//! 1. Each text is masked by itself. Nearly every log has nothing, and ends here.
//! 2. So is the line that the log was parsed from, if that is not stored.
//! 3. If a field of any of those texts has marks, the log is masked again with these as well (`fields`).
//! 4. It loses an id that would give away what is masked.

use stratum_extract::cards;
use stratum_format::{Additions, bytes_as_text};
use stratum_logparse::places::{self, without_prefix};
use stratum_model::{Attributes, Log, PUSHED_LINE, SpanId, TraceId, Value, attribute};

use crate::{
    Scanner,
    decoded::Decoded,
    fields::{self, Fields},
    keys,
    marks::{Kinds, Mark, Marks},
    matches,
    open_value::Line,
    records::masked,
};

/// What the texts of the log at hand tell of each other.
#[derive(Default)]
pub struct Relations {
    /// Those with marks, while they are gathered.
    pub marked_texts: Option<Vec<(String, Marks)>>,
    pub fields: Fields,
    /// What its [`PUSHED_LINE`] loses with the body.
    pub of_pushed_line: Marks,
}

impl Scanner {
    /// With the `additions` that a parser has made to it. If its body is only the message of a `line`, that is judged too.
    pub fn log<'a>(
        &mut self,
        log: &Log<'a>,
        additions: &Additions<'a>,
        line: Option<&str>,
    ) -> Option<(Log<'a>, Additions<'a>)> {
        let (added, kinds) = (&additions.attributes, self.kinds);
        let body = text_of_body(log).unwrap_or_default();
        let of_open_value = self.continue_value(body);
        self.relations.marked_texts = Some(Vec::new());
        let mut masked = self.texts_of_log(log, added, of_open_value.clone());
        let mut texts = self.relations.marked_texts.take().unwrap_or_default();
        let of_line = line.map(|it| (it, self.marks_of_unstored(it)));
        let of_line = of_line.filter(|it| !it.1.is_empty());
        if masked.is_none() && of_line.is_none() {
            return None;
        }
        texts.extend(of_line.clone().map(|it| (it.0.to_owned(), it.1)));
        for (text, marks) in &texts {
            self.relations.fields.add(text, marks);
        }
        if let Some(Value::Text(pushed)) = attribute(&log.attributes, PUSHED_LINE)
            && let Some((_, of_body)) = texts.iter().find(|it| it.0 == body)
        {
            self.relations.of_pushed_line = fields::marks_of_line(pushed, body, of_body);
        }
        if !(self.relations.fields.is_empty() && self.relations.of_pushed_line.is_empty()) {
            let mut marks = self.relations.fields.marks_of_body(body);
            marks.add_part(body.as_bytes(), &of_open_value, |it| it);
            let open_value = self.open_value;
            masked = self.texts_of_log(log, added, marks);
            self.open_value = open_value;
        }
        self.relations = Relations::default();
        let is_changed = masked.is_some();
        let (mut masked, attributes) = masked.unwrap_or_else(|| (log.clone(), added.clone()));
        let mut changes = changed_texts(log, &masked);
        changes.extend(of_line.map(|(line, marks)| {
            let after = marks.apply(line.as_bytes(), &[]);
            [line.as_bytes(), &after].map(plain_form)
        }));
        let is_kept = |id: &[u8]| !is_taken_out(id, &changes);
        masked.trace_id = masked.trace_id.filter(|it| is_kept(&it.0));
        masked.span_id = masked.span_id.filter(|it| is_kept(&it.0));
        let additions = Additions {
            attributes,
            trace_id: additions.trace_id.filter(|it| is_kept(&it.0)),
            span_id: additions.span_id.filter(|it| is_kept(&it.0)),
            ..*additions
        };
        if !is_changed && (masked.trace_id, masked.span_id) == (log.trace_id, log.span_id) {
            // What was marked in the line, such as its time, is in no text of the log.
            self.kinds = kinds;
            return None;
        }
        Some((masked, additions))
    }

    /// Why a `host` is masked, if it is, where the `log`, or the `line` that it was parsed from, names it.
    pub fn masks_host(&mut self, host: &str, log: &Log, line: Option<&str>) -> Option<Kinds> {
        let text = line.or(text_of_body(log)).unwrap_or_default();
        if !(text.contains(host) && self.may_match(text.as_bytes())) {
            return None;
        }
        let (kinds, mut fields) = (self.kinds, Fields::default());
        let marks = match line {
            Some(line) => self.marks_of_unstored(line),
            None => self.marks_of(text.as_bytes(), true),
        };
        let kinds = std::mem::replace(&mut self.kinds, kinds);
        fields.add(text, &marks);
        (!fields.marks_of(|| "host".into(), host).is_empty()).then_some(kinds)
    }

    /// The body has the marks `of_body`, besides its own.
    fn texts_of_log<'a>(
        &mut self,
        log: &Log<'a>,
        added: &Attributes<'a>,
        of_body: Marks,
    ) -> Option<(Log<'a>, Attributes<'a>)> {
        let own = masked!(self, log: Log {
            severity_text: Self::text,
            body: |this, it| Self::body(this, it, of_body),
            attributes: Self::attributes,
            event_name: Self::text,
            trace_id: |this, id: &Option<TraceId>| Self::id(this, &id.as_ref()?.0),
            span_id: |this, id: &Option<SpanId>| Self::id(this, &id.as_ref()?.0),
        } but time, observed_time, severity_number, dropped_attributes, flags);
        let of_parser = self.attributes(added);
        (own.is_some() || of_parser.is_some()).then(|| {
            let own = own.unwrap_or_else(|| log.clone());
            (own, of_parser.unwrap_or_else(|| added.clone()))
        })
    }

    /// The marks of a `body` that goes on with the value of the log before it: all that its program wrote.
    fn continue_value(&mut self, body: &str) -> Marks {
        let (mut marks, text) = (Marks::default(), body.as_bytes());
        let Some(open) = &mut self.open_value else {
            return marks;
        };
        let wrapped = places::within_docker(body);
        let own = wrapped
            .as_ref()
            .map_or_else(|| without_prefix(body), |it| &it.value);
        let first_line = own.lines().find(|it| !it.trim_ascii().is_empty());
        match open.judge(first_line.unwrap_or_default()) {
            Line::Blank => {}
            Line::After => self.open_value = None,
            Line::Within => {
                let bytes = match &wrapped {
                    Some(it) => fields::place_of_value(text, it)(
                        0..own.trim_end_matches(['\r', '\n']).len(),
                    ),
                    None => body.len() - own.len()..body.len(),
                };
                marks.add(text, bytes, Mark::Secret);
                self.kinds.keys |= marks.take_news();
            }
        }
        marks
    }

    /// A value that it leaves open takes the logs after it, unless it is within another.
    fn body<'a>(&mut self, body: &Value<'a>, marks: Marks) -> Option<Value<'a>> {
        self.last_opened = None;
        let masked = self.value_with(body, marks);
        if let (Value::Text(_) | Value::Bytes(_), None) = (body, self.open_value) {
            self.open_value = self.last_opened;
        }
        masked
    }

    /// Those of a line of JSON that is not stored. Its members are judged as attributes are, and it as a whole by patterns.
    fn marks_of_unstored(&mut self, line: &str) -> Marks {
        let (mut marks, text) = (Marks::default(), line.as_bytes());
        if !self.may_match(text) {
            return marks;
        }
        for field in places::members(line).into_iter().map(|it| it.field) {
            let name = field.name.as_bytes();
            if self.may_match(name) && self.keys_of(&field.name).any(|it| !it.spares(name)) {
                marks.add(text, field.bytes, Mark::Secret);
            }
        }
        self.kinds.keys |= marks.take_news();
        matches::mark(&self.masker.patterns, text, &mut marks);
        self.kinds.patterns |= marks.take_news();
        marks
    }

    /// The value that a program has left open, if the `text` is Docker's line.
    pub(crate) fn opened_within_docker(&self, text: &[u8]) -> Option<crate::OpenValue> {
        let wrapped = places::within_docker(str::from_utf8(text).ok()?)?;
        keys::mark(
            &self.masker.keys,
            &[],
            wrapped.value.as_bytes(),
            false,
            &mut Marks::default(),
        )
    }

    /// A log's `id` that spells a card is left out. A parser, ours or a sender's, may have taken it out of the text.
    fn id<T>(&mut self, id: &[u8]) -> Option<Option<T>> {
        let is_decimal = |it: &u8| it >> 4 < 10 && it & 15 < 10;
        let is_card = self.masker.cards
            && id.iter().all(is_decimal)
            && cards::first_card(&format!("{:x}", number_of(id))).is_some();
        self.kinds.cards |= is_card;
        is_card.then_some(None)
    }
}

fn text_of_body<'l>(log: &'l Log) -> Option<&'l str> {
    match &log.body {
        Value::Text(text) => Some(text),
        Value::Bytes(bytes) => bytes_as_text(bytes),
        _ => None,
    }
}

/// The [plain forms](plain_form) of the body and the values of attributes, each before and after it was masked.
fn changed_texts<'a>(sent: &Log<'a>, masked: &Log<'a>) -> Vec<[String; 2]> {
    let values = std::iter::zip(&sent.attributes, &masked.attributes).map(|it| [&it.0.1, &it.1.1]);
    let changed = values
        .chain([[&sent.body, &masked.body]])
        .filter(|it| it[0] != it[1]);
    let plain = |value: &Value| match value {
        Value::Bytes(bytes) => plain_form(bytes),
        other => plain_form(other.to_text().as_bytes()),
    };
    changed.map(|it| it.map(plain)).collect()
}

/// The `text`, and then the same with its escapes read, in small letters and without dashes.
fn plain_form(text: &[u8]) -> String {
    let unescaped = Decoded::of_all_escapes(text).map(|it| it.text);
    let mut both = [text, &unescaped.unwrap_or_default()].join(&b' ');
    both.retain(|it| *it != b'-');
    String::from_utf8_lossy(&both).to_ascii_lowercase()
}

/// Whether an `id` is spelt in a text before one of these `changes`, and no longer after it. It may be hexadecimal, with
/// dashes or without its leading zeros, or decimal as Datadog's are.
fn is_taken_out(id: &[u8], changes: &[[String; 2]]) -> bool {
    let spellings = [format!("{:x}", number_of(id)), number_of(id).to_string()];
    (changes.iter()).any(|[before, after]| {
        (spellings.iter()).any(|it| before.contains(it) && !after.contains(it))
    })
}

fn number_of(id: &[u8]) -> u128 {
    (id.iter()).fold(0, |number, it| number << 8 | u128::from(*it))
}

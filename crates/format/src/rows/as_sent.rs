//! What a node adds to a record, and how its row remembers what was sent.
//!
//! A row may differ from its record in four ways: bytes that are text are stored as text, a log has
//! the [`Additions`] that were parsed out of its body, a log with no time has its observed time, and a
//! service is named after Kubernetes' attributes. Such a row has a *mark* in `_types`, after its
//! signatures, where a reader that knows nothing of it passes over it:
//!
//! ```text
//! sis ^ s-u ^ ss ^ t
//! ```
//!
//! These are the signatures as stored; the same as sent, with `-` for an added attribute and `u` for
//! bytes that are stored as text; the origin's as sent; and a letter for each id or time that was added.
//!
//! Invariant: rows are compared, and spans returned, as they were sent. So a retry is like its stored
//! row whatever parser made either, or none.

use std::borrow::Cow;

use stratum_model::{Attributes, Delivery, Level, SpanId, TraceId, Value};

/// What a log's text says, and the log did not. Whatever the log does state stays.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Additions<'a> {
    pub level: Option<Level>,
    /// Only scalars count.
    pub attributes: Attributes<'a>,
    pub trace_id: Option<TraceId>,
    pub span_id: Option<SpanId>,
}

impl Additions<'_> {
    /// For each of a row's attributes in the order of their keys, whether its `types` say that it was
    /// added. It ends early if none was, and may go on beyond them.
    pub fn are_among_attributes(types: &str) -> impl Iterator<Item = bool> {
        let (signatures, mut depth) = (Mark::of(types).unwrap_or_default().signatures, 0);
        signatures.bytes().filter_map(move |letter| {
            depth += i32::from(b"[{".contains(&letter)) - i32::from(b"]}".contains(&letter));
            (depth == 0).then_some(letter == ADDED)
        })
    }

    /// Whether a row's `types` say that its value in this column of ids was added.
    pub fn have_id(types: &str, column: crate::Fixed) -> bool {
        let added = Mark::of(types).unwrap_or_default().added;
        match column {
            crate::Fixed::TraceId => added.contains(TRACE_ID_ADDED),
            crate::Fixed::SpanId => added.contains(SPAN_ID_ADDED),
            _ => false,
        }
    }
}

/// Parts the mark. It is in no signature.
pub(super) const SEPARATOR: char = '^';
pub(super) const ADDED: u8 = b'-';
pub(super) const TRACE_ID_ADDED: char = 't';
pub(super) const SPAN_ID_ADDED: char = 'p';
pub(super) const TIME_OBSERVED: char = 'o';
const BYTES_AS_TEXT: u8 = b'u';

/// If they are UTF-8, with no control character but those of white space and colours. Ids and hashes
/// seldom are.
pub fn bytes_as_text(bytes: &[u8]) -> Option<&str> {
    let is_odd = |it: char| it.is_control() && !matches!(it, '\t' | '\n' | '\r' | '\x1b');
    (str::from_utf8(bytes).ok()).filter(|it| !it.is_empty() && !it.contains(is_odd))
}

/// Calls `visit` with each scalar, in the order of the signature.
fn for_each_scalar<'a>(value: &mut Value<'a>, visit: &mut impl FnMut(&mut Value<'a>)) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|it| for_each_scalar(it, visit)),
        Value::Map(fields) => (fields.iter_mut()).for_each(|it| for_each_scalar(&mut it.1, visit)),
        scalar => visit(scalar),
    }
}

/// Writes signatures, both as stored and as sent.
#[derive(Clone, Default)]
pub(super) struct Signatures {
    pub stored: String,
    /// The places at which the one as sent has another letter.
    differences: Vec<(usize, u8)>,
}

impl Signatures {
    pub fn clear(&mut self) {
        self.stored.clear();
        self.differences.clear();
    }

    pub fn differ(&self) -> bool {
        !self.differences.is_empty()
    }

    /// Returns the value as it is to be stored.
    pub fn push<'v, 'a>(&mut self, value: &'v Value<'a>) -> Cow<'v, Value<'a>> {
        let start = self.stored.len();
        value.write_signature(&mut self.stored);
        if !self.stored.as_bytes()[start..].contains(&b'y') {
            return Cow::Borrowed(value);
        }
        let mut shown = value.clone();
        let mut places = self.stored[start..].match_indices(char::is_alphabetic);
        for_each_scalar(&mut shown, &mut |scalar| {
            let (place, _) = places.next().expect("each scalar has a letter");
            if let Value::Bytes(bytes) = scalar
                && let Some(text) = bytes_as_text(bytes)
            {
                *scalar = Value::Text(text.to_owned().into());
                self.differences.push((start + place, BYTES_AS_TEXT));
            }
        });
        self.stored.truncate(start);
        shown.write_signature(&mut self.stored);
        Cow::Owned(shown)
    }

    /// Of a scalar that was not sent.
    pub fn push_added(&mut self, value: &Value) {
        self.differences.push((self.stored.len(), ADDED));
        value.write_signature(&mut self.stored);
    }

    pub fn write_as_sent(&self, out: &mut String) {
        let mut from = 0;
        for &(place, letter) in &self.differences {
            out.push_str(&self.stored[from..place]);
            out.push(letter.into());
            from = place + 1;
        }
        out.push_str(&self.stored[from..]);
    }
}

/// The parts of a row's mark. Each is empty if there is none.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark<'t> {
    pub signatures: &'t str,
    pub origin: &'t str,
    pub added: &'t str,
}

impl<'t> Mark<'t> {
    pub fn of(types: &'t str) -> Option<Self> {
        let mut parts = types
            .split(Delivery::SEPARATOR)
            .next()?
            .split(SEPARATOR)
            .skip(1);
        Some(Self {
            signatures: parts.next()?,
            origin: parts.next()?,
            added: parts.next()?,
        })
    }
}

/// Restores values as they were sent, one after another.
pub(super) struct Restorer<'t> {
    /// What is left of each.
    pub stored: &'t str,
    /// Empty if it is the same.
    pub sent: &'t str,
}

impl Restorer<'_> {
    pub fn next_was_added(&self) -> bool {
        self.sent.as_bytes().first() == Some(&ADDED)
    }

    /// `None` if the signatures do not describe `text`.
    pub fn next(&mut self, text: &str) -> Option<Value<'static>> {
        let before = self.stored.len();
        let mut value = Value::restore(text, &mut self.stored)?;
        if !self.sent.is_empty() {
            let own;
            (own, self.sent) = self.sent.split_at_checked(before - self.stored.len())?;
            let mut letters = own.bytes().filter(u8::is_ascii_alphabetic);
            for_each_scalar(&mut value, &mut |scalar| {
                if let (Some(BYTES_AS_TEXT), Value::Text(text)) = (letters.next(), &scalar) {
                    *scalar = Value::Bytes(text.as_bytes().to_vec().into());
                }
            });
        }
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::{Event, Log, Origin, Signal, Span};

    use super::*;
    use crate::{AttributeMap, Fixed, Likeness, Rows, RowsBuilder};

    fn bytes(bytes: &[u8]) -> Value<'static> {
        Value::Bytes(bytes.to_vec().into())
    }

    fn attributes() -> Attributes<'static> {
        let list = Value::Array(vec![bytes(b"\xff"), Value::Int(1), bytes(b"b")]);
        let map = Value::Map(vec![("list".into(), list)]);
        vec![("raw".into(), bytes(b"a")), ("map".into(), map)]
    }

    fn origin() -> Origin<'static> {
        let mut resource = attributes();
        resource.push(("k8s.pod.name".into(), "cart-7d-x2".into()));
        resource.push(("k8s.deployment.name".into(), "cart".into()));
        Origin {
            resource,
            scope_attributes: attributes(),
            ..Origin::default()
        }
    }

    fn log_row(mut builder: RowsBuilder, additions: &Additions) -> Rows {
        let mut attributes = attributes();
        attributes.push(("log.record.uid".into(), "1".into()));
        let log = Log {
            time: 7,
            body: bytes("Zoë paid".as_bytes()),
            attributes,
            span_id: Some(SpanId([3; 8])),
            ..Log::default()
        };
        builder.set_origin(&origin());
        builder.push_parsed_log(&log, additions, false);
        builder
            .finish()
            .delivered(&mut [Some(Delivery::Key(1))].into_iter())
    }

    fn additions() -> Additions<'static> {
        Additions {
            level: Some(Level::Error),
            attributes: vec![("n".into(), Value::Int(3)), ("raw".into(), "other".into())],
            trace_id: Some(TraceId([1; 16])),
            span_id: Some(SpanId([2; 8])),
        }
    }

    #[test]
    fn a_row_shows_text_and_additions_and_keeps_what_was_stated() {
        let rows = log_row(RowsBuilder::new(Signal::Logs), &additions());
        let row = rows.iter().next().unwrap();
        let texts = [
            Fixed::Service,
            Fixed::Level,
            Fixed::SeverityText,
            Fixed::Body,
        ];
        let expected = [Some("cart"), Some("ERROR"), None, Some("Zoë paid")];
        assert_eq!(texts.map(|it| row.text(it)), expected);
        let of_scope = r#"{"scope_attributes":{"raw":"a","map":{"list":["/w==",1,"b"]}}}"#;
        assert!(row.text(Fixed::Origin).unwrap().ends_with(of_scope));
        assert_eq!(
            rows.table().sorted_pairs(AttributeMap::Attributes, 0)[1..],
            [
                ("map", r#"{"list":["/w==",1,"b"]}"#),
                ("n", "3"),
                ("raw", "a")
            ]
        );
    }

    #[test]
    fn a_row_is_like_that_of_any_parser_and_of_none() {
        let parsed = log_row(RowsBuilder::new(Signal::Logs), &additions());
        let unparsed = log_row(RowsBuilder::new(Signal::Logs), &Additions::default());
        let verbatim = log_row(
            RowsBuilder::verbatim(Signal::Logs, ""),
            &Additions::default(),
        );
        assert_eq!(
            verbatim.iter().next().unwrap().text(Fixed::Types),
            Some("s{[yiy]}yy@kAQAAAAAAAAA")
        );
        let name = Likeness::Name("log.record.uid");
        for likeness in [Likeness::Content, Likeness::Record, name] {
            let [parsed, unparsed, verbatim] = [&parsed, &unparsed, &verbatim].map(|rows| {
                let mut bytes = Vec::new();
                rows.iter().next().unwrap().write(likeness, &mut bytes);
                bytes
            });
            assert!(parsed == verbatim && unparsed == verbatim, "{likeness:?}");
        }
    }

    #[test]
    fn a_row_whose_only_bytes_are_its_scopes_is_compared_and_restored_as_sent() {
        let row = |mut builder: RowsBuilder, value| {
            let origin = Origin {
                scope_attributes: vec![("pool".into(), value)],
                ..Origin::default()
            };
            builder.set_scope(&origin);
            builder.push_span(&Span::new(TraceId([1; 16]), SpanId([2; 8])));
            let (rows, mut likeness) = (builder.finish(), Vec::new());
            assert_eq!(*rows.table().spans().unwrap()[0].0, origin);
            (rows.iter().next().unwrap()).write(Likeness::Content, &mut likeness);
            likeness
        };
        let stored = |value| row(RowsBuilder::new(Signal::Spans), value);
        let verbatim = row(RowsBuilder::verbatim(Signal::Spans, ""), bytes(b"main"));
        assert_eq!(stored(bytes(b"main")), verbatim);
        assert_ne!(stored("main".into()), verbatim);
    }

    #[test]
    fn a_span_comes_back_with_its_bytes() {
        let sorted = |mut attributes: Attributes<'static>| {
            attributes.sort_by(|a, b| a.0.cmp(&b.0));
            attributes
        };
        let span = Span {
            attributes: sorted(attributes()),
            events: vec![Event {
                attributes: sorted(attributes()),
                ..Event::default()
            }],
            ..Span::new(TraceId([1; 16]), SpanId([2; 8]))
        };
        let mut builder = RowsBuilder::new(Signal::Spans);
        builder.set_origin(&origin());
        builder.push_span(&span);
        let (stored_origin, stored) = builder.finish().table().spans().unwrap().remove(0);
        assert_eq!(
            (&stored_origin.resource, stored),
            (&sorted(origin().resource), span)
        );
    }
}

//! The ids of a line of a file, which must not depend on how the line was read.
//!
//! A log with a uid is known by its service, time and body too, so a repaired parser would make it
//! another log. A loader therefore ends the log's attributes with [`KEY`], which is not stored:
//!
//! ```text
//! stratum.line = [name, separator, text, ...]
//! ```
//!
//! - `name` alone identifies the log in its tenant. If it is unset, the `log.record.uid` is the
//!   name. If it is set, a uid is the program's own, and the log has that uid's usual id as well.
//! - If `separator` is a text of line feeds, the log continues the line before it (`joins`).
//! - `text` is the line as it was written, if the body is only its message. It is for masking.
//! - Further items are ignored.
//!
//! A line of a pipe has no name. Its [`KEY`] has only the text, as bytes.

use std::borrow::Cow;

use ahash::AHashMap;
use stratum_model::{Log, Nanos, Origin, Rejection, Value};

use super::{Block, IdentityBuilder, Part, Record, Shape, UID_KEY, first_bytes, id, value_of};
use crate::{IdKind, digest::is_blank, evidence::Row};

pub(crate) const KEY: &str = "stratum.line";

/// A log that is known by `name` alone. Its `time` is 0 if it has none.
pub fn named_line(name: String, time: Nanos) -> Log<'static> {
    Log {
        time,
        attributes: vec![(KEY.into(), Value::Array(vec![Value::Text(name.into())]))],
        ..Log::default()
    }
}

/// That of a log which ends with [`KEY`].
pub fn line_name<'l>(log: &'l Log) -> Option<&'l str> {
    match Line::of(log)?.name {
        Value::Text(name) => Some(name),
        _ => None,
    }
}

/// Takes the text of its line off a log, before its ids are worked out.
pub fn take_text_of_line<'a>(log: &mut Log<'a>) -> Option<Cow<'a, str>> {
    let is_named = Line::of(log).is_some();
    let text = match log.attributes.last_mut()? {
        (_, Value::Array(items)) if is_named => items.drain(items.len().min(2)..).next()?,
        (key, Value::Bytes(_)) if key == KEY => log.attributes.pop()?.1,
        _ => return None,
    };
    match text {
        Value::Text(text) => Some(text),
        Value::Bytes(Cow::Borrowed(bytes)) => Some(String::from_utf8_lossy(bytes)),
        Value::Bytes(bytes) => Some(String::from_utf8_lossy(&bytes).into_owned().into()),
        _ => None,
    }
}

/// Takes [`KEY`] off a log whose ids have been worked out.
pub fn strip_line(log: &mut Log) {
    if Line::of(log).is_some() {
        log.attributes.pop();
    }
}

/// A log that ends with [`KEY`], and has a name.
pub(super) struct Line<'l, 'a> {
    log: &'l Log<'a>,
    name: &'l Value<'a>,
    own_uid: Option<&'l Value<'a>>,
    /// The length of its separator.
    line_feeds: Option<usize>,
}

impl<'l, 'a> Line<'l, 'a> {
    pub fn of(log: &'l Log<'a>) -> Option<Self> {
        let (name, rest) = match log.attributes.last()? {
            (key, Value::Array(items)) if key == KEY => items.split_first()?,
            _ => return None,
        };
        let (name, own_uid) = match value_of(&log.attributes, UID_KEY) {
            uid if is_blank(name) => (uid?, None),
            uid => (name, uid),
        };
        let line_feeds = match rest.first() {
            Some(Value::Text(it)) if it.bytes().all(|it| it == b'\n') => Some(it.len()),
            _ => None,
        };
        Some(Self {
            log,
            name,
            own_uid,
            line_feeds,
        })
    }
}

/// The further names of the records of one block: the programs' own uids, and those of lines that are joined.
#[derive(Default)]
pub(super) struct Aliases(pub Vec<Alias>);

pub(super) struct Alias {
    /// Among the records of the block, refused ones included.
    pub place: usize,
    pub hash: u128,
    pub neighbourhood: u64,
    pub time: Option<Nanos>,
}

impl Aliases {
    /// With room for their ids.
    pub fn memory_bytes(&self) -> usize {
        self.0.capacity() * (size_of::<Alias>() + size_of::<Part>())
    }
}

impl IdentityBuilder {
    /// Whether the `log` continues a line, in a store that joins none.
    pub fn leaves_unjoined(&self, log: &Log) -> bool {
        !self.identity.has_links && Line::of(log).is_some_and(|it| it.line_feeds.is_some())
    }

    pub(super) fn add_line(
        &mut self,
        origin: &Origin,
        line: &Line,
        time: Nanos,
        verdict: Result<(), Rejection>,
    ) {
        if let (Value::Text(text), Ok(())) = (&line.log.body, verdict) {
            self.note_line(text.len(), line.line_feeds);
        }
        let (
            Self {
                hasher,
                block,
                identity,
                accepted_records,
                ..
            },
            log,
        ) = (&mut *self, line.log);
        if let Some(uid) = line.own_uid.filter(|_| verdict.is_ok()) {
            identity.named_apart.push(*accepted_records);
            let service = hasher.service_of_uid(origin);
            block.aliases.0.push(Alias {
                place: block.rows.len(),
                hash: hasher.log_with_uid(service, uid, log),
                neighbourhood: first_bytes(uid),
                time: (log.time != 0).then_some(log.time),
            });
        }
        let row = Row {
            time,
            clock: log.observed_time.unwrap_or(log.time).max(0),
            is_stamped: log.time == 0 && log.observed_time.is_none(),
            // By its program's uid, under which it may have come without a loader.
            is_findable: line.own_uid.is_some() && log.time != 0,
            names_itself: true,
            may_change_service: true,
            ..Row::default()
        };
        let record = Record {
            hash: hasher.line(line.name),
            neighbourhood: first_bytes(line.name),
            has_time: false,
            is_accepted: verdict.is_ok(),
        };
        self.add(row, record);
    }

    /// Before the block's rows are added. Its equal logs are numbered, as those with a uid always are.
    pub(super) fn add_aliases(&mut self, block: &mut Block) {
        if block.aliases.0.is_empty() {
            return;
        }
        let identity = &mut self.identity;
        let rows = block.row_numbers(identity.rows.len() as u32);
        let mut occurrences = AHashMap::new();
        for alias in block.aliases.0.drain(..) {
            if let Some(keyed) = &mut self.keyed {
                keyed.add_name(alias.hash, identity.parts.len());
            }
            let count = occurrences.entry(alias.hash).or_default();
            let hash = self.hasher.occurrence(alias.hash, count);
            let kind = alias.time.map_or(IdKind::Block, |_| IdKind::Record);
            identity.parts.push(Part {
                kind,
                id: id(kind, alias.time, alias.neighbourhood, hash),
                shape: Shape::Named,
                rows: rows[alias.place]..rows[alias.place] + 1,
                is_short_lived: false,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::tests::Store;

    fn log(uid: &'static str, time: Nanos, body: &'static str) -> Log<'static> {
        Log {
            time,
            body: body.into(),
            attributes: vec![("log.record.uid".into(), uid.into())],
            ..Log::default()
        }
    }

    fn line(mut log: Log<'static>, items: Vec<Value<'static>>) -> Log<'static> {
        log.attributes.push((KEY.into(), Value::Array(items)));
        log
    }

    /// Whether each is kept, if they come in turn.
    fn kept(logs: &[Log<'static>]) -> Vec<bool> {
        let mut store = Store::default();
        logs.iter()
            .map(|it| store.send_log(it.clone()) == "+")
            .collect()
    }

    #[test]
    fn a_line_is_known_however_it_is_read() {
        let read = |uid, time, body| line(log(uid, time, body), vec![Value::Empty]);
        let logs = [read("a", 0, "x"), read("a", 7, "y"), read("b", 7, "y")];
        assert_eq!(kept(&logs), [true, false, true]);
    }

    #[test]
    fn items_after_the_name_are_accepted_and_change_nothing() {
        let further = Value::Array(vec!["old".into(), Value::Int(7)]);
        let read = |items| line(log("a", 7, "x"), items);
        let mut logs = [read(vec![Value::Empty]), read(vec![Value::Empty, further])];
        assert_eq!(kept(&logs), [true, false]);
        strip_line(&mut logs[1]);
        assert_eq!(logs[1].attributes.len(), 1);
    }

    #[test]
    fn a_programs_own_uid_counts_as_well() {
        let read = |name: &'static str, time| line(log("own", time, "x"), vec![name.into()]);
        let logs = [read("a", 7), read("a", 8), read("b", 7), read("c", 9)];
        assert_eq!(kept(&logs), [true, false, false, true]);
        assert_eq!(kept(&[read("a", 7), log("own", 7, "x")]), [true, false]);
    }
}

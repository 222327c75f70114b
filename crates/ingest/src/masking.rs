//! Masks each record between its decoding and its row. Every input passes through here (`intake`).
//!
//! A record gets its ids first, from what was sent. If anything of it is then masked:
//!
//! 1. Its row has the masked record, and an attribute that says so.
//! 2. The row that it would have had stays in memory with its request, since a retry is compared with stored rows and
//!    tombstones by what was sent (`row_finder`).
//! 3. The stored row gets a *seal* of that one, which stands for it in later comparisons (`stratum_dedup::Sealer`).

mod maskers;
mod open_values;
mod service;

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use stratum_dedup::{Fingerprinter, Sealer, StoredRowIds};
use stratum_format::{Additions, Row, Rows, RowsBuilder, Seal, Tombstone};
use stratum_logql::stored::{PUSHED_HOST, PUSHED_KEYS, listed_key, pushed_keys};
use stratum_mask::{Kinds, MARK_KEY, Masker, STARS, Scanner};
use stratum_model::{Attributes, Log, Origin, Signal, Span, Value, attribute};

pub(crate) use self::{maskers::Maskers, service::stored_names};
use self::{
    open_values::{OpenValues, Writer},
    service::mask_origin,
};
use crate::row_finder::fingerprint;

const HOST_KEY: &str = "host.name";

/// A record that is about to become a row.
#[derive(Clone, Copy)]
pub(crate) enum Record<'r, 'a> {
    /// And whether its time is its observed time, and the line whose message its body is.
    Log(&'r Log<'a>, &'r Additions<'a>, bool, Option<&'r str>),
    Span(&'r Span<'a>),
}

impl Record<'_, '_> {
    pub fn push_to(self, builder: &mut RowsBuilder) {
        match self {
            Self::Log(log, additions, is_observed, _) => {
                builder.push_parsed_log(log, additions, is_observed)
            }
            Self::Span(span) => builder.push_span(span),
        }
    }
}

/// The masking of one request.
pub struct Mask {
    masker: Arc<Masker>,
    scanner: Scanner,
    sealer: Sealer,
    open_values: OpenValues,
    /// What is masked of the current origin.
    of_origin: Kinds,
    /// Why its host is masked in the line of the record at hand, if it is.
    of_host: Option<Kinds>,
    unmasked: RowsBuilder,
    unmasked_has_origin: bool,
    /// Of the request's rows.
    count: u32,
    /// Those of them that are masked.
    numbers: Vec<u32>,
}

/// The rows that a request's masked ones would have been. They are never stored.
#[derive(Clone)]
pub(crate) struct Unmasked {
    rows: Rows,
    /// Of each among the request's rows, in order.
    numbers: Arc<[u32]>,
}

impl Mask {
    pub(crate) fn new(masker: Arc<Masker>, sealer: Sealer, signal: Signal) -> Self {
        Self {
            scanner: masker.scanner(),
            masker,
            sealer,
            open_values: OpenValues::default(),
            of_origin: Kinds::default(),
            of_host: None,
            unmasked: RowsBuilder::new(signal),
            unmasked_has_origin: false,
            count: 0,
            numbers: Vec::new(),
        }
    }

    pub(crate) fn masker(&self) -> &Arc<Masker> {
        &self.masker
    }

    /// That which the rows of an `origin` have.
    pub(crate) fn service_of(&self, origin: &Origin) -> String {
        let masked = mask_origin(&mut self.masker.scanner(), origin, self.sealer);
        RowsBuilder::service_of(masked.as_ref().unwrap_or(origin))
    }

    /// Must come first for each `record`. Returns whether its `origin` must be set again, since a parser has taken its
    /// host out of a line in which that is masked, unlike in the last.
    pub(crate) fn changes_host(&mut self, origin: &Origin, record: Record) -> bool {
        let of_host = match (record, attribute(&origin.resource, HOST_KEY)) {
            (Record::Log(log, .., line), Some(Value::Text(host))) => {
                self.scanner.masks_host(host, log, line)
            }
            _ => None,
        };
        std::mem::replace(&mut self.of_host, of_host) != of_host
    }

    /// For the records that are pushed next. Returns it masked, unless that changes nothing.
    pub(crate) fn set_origin<'a>(&mut self, origin: &Origin<'a>) -> Option<Origin<'a>> {
        let mut masked = mask_origin(&mut self.scanner, origin, self.sealer);
        if self.of_host.is_some() {
            let resource = &mut masked.get_or_insert_with(|| origin.clone()).resource;
            for (_, host) in resource.iter_mut().filter(|it| it.0 == HOST_KEY) {
                *host = STARS.into();
            }
        }
        self.of_origin = self.scanner.take_kinds() | self.of_host.unwrap_or_default();
        self.unmasked_has_origin = false;
        masked
    }

    /// A `log` and its `origin` as they would be stored, with the attribute that says why. `None` if nothing is masked.
    pub fn masked_log<'a>(
        &mut self,
        origin: &Origin<'a>,
        log: &Log<'a>,
    ) -> Option<(Origin<'a>, Log<'a>)> {
        let additions = Additions::default();
        self.changes_host(origin, Record::Log(log, &additions, false, None));
        let masked_origin = self.set_origin(origin);
        let masked = self.scan_log(origin, log, &additions, None).map(|it| it.0);
        (masked_origin.is_some() || masked.is_some()).then(|| {
            let mut masked = masked.unwrap_or_else(|| log.clone());
            self.add_mark(&mut masked.attributes);
            (masked_origin.unwrap_or_else(|| origin.clone()), masked)
        })
    }

    /// Adds the attribute that says what has been masked of a record, now or before it was put aside.
    fn add_mark(&mut self, attributes: &mut Attributes) {
        let before = attribute(attributes, MARK_KEY).map(|it| Kinds::named(&it.to_text()));
        let kinds = self.scanner.take_kinds() | self.of_origin | before.unwrap_or_default();
        attributes.push((MARK_KEY.into(), Value::Text(kinds.names().into())));
    }

    /// A rejected log may have the key of a value in the next.
    pub(crate) fn pass_over(&mut self, origin: &Origin, record: Record) {
        if let Record::Log(log, additions, ..) = record {
            self.scan_log(origin, log, additions, None);
            self.scanner.take_kinds();
        }
    }

    fn scan_log<'a>(
        &mut self,
        origin: &Origin,
        log: &Log<'a>,
        additions: &Additions<'a>,
        line: Option<&str>,
    ) -> Option<(Log<'a>, Additions<'a>)> {
        let writer = Writer {
            origin,
            log,
            additions,
        };
        self.scanner.open_value = self.open_values.of(writer);
        let was_open = self.scanner.open_value.is_some();
        let mut masked = self.scanner.log(log, additions, line);
        (self.open_values).set(writer, was_open, self.scanner.open_value.take());
        if let Some((masked, _)) = &mut masked {
            list_masked_keys(log, masked);
        }
        masked
    }

    /// Gives the `builder` the row of a `record` from the current `origin`. Returns the length of its body, if it has masked a log.
    pub(crate) fn push(
        &mut self,
        builder: &mut RowsBuilder,
        origin: &Origin,
        record: Record,
    ) -> Option<usize> {
        let number = self.count;
        self.count += 1;
        let is_origin_masked = self.of_origin != Kinds::default();
        let mut body_bytes = None;
        match record {
            Record::Log(sent, additions, is_observed, line) => {
                let masked = self.scan_log(origin, sent, additions, line);
                let copy = || is_origin_masked.then(|| (sent.clone(), additions.clone()));
                let Some((mut log, additions)) = masked.or_else(copy) else {
                    record.push_to(builder);
                    return None;
                };
                self.add_mark(&mut log.attributes);
                builder.push_parsed_log(&log, &additions, is_observed);
                if let Value::Text(body) = &log.body {
                    body_bytes = Some(body.len());
                }
            }
            Record::Span(span) => {
                let masked = self.scanner.span(span);
                let Some(mut span) = masked.or_else(|| is_origin_masked.then(|| span.clone()))
                else {
                    record.push_to(builder);
                    return None;
                };
                self.add_mark(&mut span.attributes);
                builder.push_span(&span);
            }
        }
        if !std::mem::replace(&mut self.unmasked_has_origin, true) {
            self.unmasked.set_origin(origin);
        }
        record.push_to(&mut self.unmasked);
        self.numbers.push(number);
        body_bytes
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.unmasked.memory_bytes() + size_of_val(&self.numbers[..])
    }

    /// `None` if it has masked nothing.
    pub(crate) fn finish(self) -> Option<Unmasked> {
        (!self.numbers.is_empty()).then(|| Unmasked {
            rows: self.unmasked.finish(),
            numbers: self.numbers.into(),
        })
    }
}

impl Unmasked {
    /// That of the request's row with this `number`, if that is masked.
    pub fn row(&self, number: u32) -> Option<Row<'_>> {
        Some(self.rows.row(self.numbers.binary_search(&number).ok()?))
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes() + size_of_val(&*self.numbers)
    }

    /// Gives the masked rows among the request's `parts` their seals.
    pub fn seal(
        &self,
        parts: Vec<Rows>,
        sealer: Sealer,
        mut fingerprinter: Fingerprinter,
    ) -> Vec<Rows> {
        let mut resources = HashMap::new();
        let mut seals = (0..).map(|number| {
            let row = self.row(number)?;
            let record = fingerprint(&mut fingerprinter, row, None).expect("it was just built");
            let resource = resources.entry(row.resource_identity()).or_insert_with(|| {
                fingerprinter.resource(&row.restore().expect("it was just built").0)
            });
            Some(Seal {
                resource: sealer.resource(*resource),
                record: sealer.record(record),
                content: sealer.content(Tombstone::content_of(row)),
            })
        });
        Vec::from_iter(parts.into_iter().map(|it| it.sealed(&mut seals)))
    }
}

/// Has a log from Loki's route list its metadata by the names that it has once it is `masked`.
fn list_masked_keys(sent: &Log, masked: &mut Log) {
    let Some(at) = sent.attributes.iter().rposition(|it| it.0 == PUSHED_KEYS) else {
        return;
    };
    let names = std::iter::zip(&sent.attributes, &masked.attributes).map(|it| (&it.0.0, &it.1.0));
    if sent.attributes[at] != masked.attributes[at] || names.clone().any(|it| it.0 != it.1) {
        let list = sent.attributes[at].1.to_text();
        let listed = HashSet::<_>::from_iter(list.split(','));
        let names = names.filter(|it| listed.contains(&*listed_key(it.0)));
        let list = pushed_keys(names.map(|it| &**it.1), listed.contains(PUSHED_HOST));
        masked.attributes[at].1 = Value::Text(list.into());
    }
}

/// The `name` of a line or a document is a hash of its text, and of the lines before it. Its `row` may have that for a uid.
pub(crate) fn seal_uid(row: &mut Log, name: &str, sealer: Sealer) {
    for (key, value) in &mut row.attributes {
        if key == StoredRowIds::UID_KEY && *value == Value::from(name) {
            *value = Value::Text(sealer.name(name).into());
        }
    }
}

/// For a reply or a node's log. What it quotes may be the value of a key that it does not name, so that is left out.
pub(crate) fn mask_message(masker: &Arc<Masker>, message: &str) -> String {
    let (first, last) = (message.find(['"', '`']), message.rfind(['"', '`']));
    let unquoted = match first.zip(last).filter(|it| it.0 < it.1) {
        Some((first, last)) => [&message[..=first], "***", &message[last..]].concat(),
        None => message.to_owned(),
    };
    masker.scanner().text(&unquoted).unwrap_or(unquoted)
}

//! Turns rows back into the records that were sent.

use std::{borrow::Cow, sync::Arc};

use stratum_model::{
    Attributes, Delivery, Log, Origin, Signal, Span, SpanId, SpanKind, SpanStatus, StoredSpan,
    TraceId, Value,
};

use super::{
    Row, Rows, RowsBuilder, Table,
    as_sent::{self, Mark, Restorer},
    details,
};
use crate::{AttributeMap, Fixed, column::HOST_KEY};

/// The record of a row, without what a node has added to it. A log has the time of its row.
pub enum Restored {
    Log(Log<'static>),
    Span(Span<'static>),
}

impl Row<'_> {
    /// `None` if the columns contradict each other.
    pub fn restore(self) -> Option<(Origin<'static>, Restored)> {
        let Self { table, number } = self;
        let record = match table.signal {
            Signal::Logs => Restored::Log(table.log(number)?),
            Signal::Spans => Restored::Span(table.span(number)?),
        };
        Some((table.origin(number)?, record))
    }

    /// Whether it is known to be of a log that stated no time, but had an observed one.
    pub fn is_time_observed(self) -> bool {
        (self.table.mark(self.number)).is_some_and(|it| it.added.contains(as_sent::TIME_OBSERVED))
    }

    /// If it is a span or a log with a `uid_key`, and is not known to have come under a key. Such a log
    /// has no other attribute.
    pub fn named(self, uid_key: &str) -> Option<(Origin<'static>, Restored)> {
        let Self { table, number } = self;
        let record = match table.signal {
            _ if table.came_under_a_key(number) => None,
            Signal::Logs => table.log_with_uid(number, uid_key).map(Restored::Log),
            Signal::Spans => table.span(number).map(Restored::Span),
        }?;
        Some((table.origin(number)?, record))
    }
}

impl Table {
    /// `None` if the columns contradict each other.
    pub fn spans(&self) -> Option<Vec<StoredSpan>> {
        let mut spans: Vec<StoredSpan> = Vec::with_capacity(self.len());
        for row in 0..self.len() {
            // An event takes many times more room here than it does in a file.
            stratum_memory::checkpoint();
            let origin = self.origin(row)?;
            let shared = spans
                .last()
                .map(|(last, _)| last.clone())
                .filter(|last| **last == origin);
            spans.push((shared.unwrap_or_else(|| Arc::new(origin)), self.span(row)?));
        }
        Some(spans)
    }

    /// If this is a log with a `uid_key`. Its other attributes are no part of its id, and are left out.
    fn log_with_uid(&self, row: usize, uid_key: &str) -> Option<Log<'static>> {
        let mut log = self.log(row)?;
        log.attributes.retain(|it| it.0 == uid_key);
        (!log.attributes.is_empty()).then_some(log)
    }

    /// What makes it the same record as another, if it is [`Row::named`] and its uid is a text.
    pub(super) fn name(&self, row: usize, uid_key: &str) -> Option<String> {
        let service = self.text_at(Fixed::Service, row);
        let (table, number) = (self, row);
        match (Row { table, number }).named(uid_key)?.1 {
            Restored::Span(it) => {
                let ids = (it.trace_id, it.span_id, it.parent_span_id);
                let rest = (it.start, it.duration_ns, it.kind, it.name);
                Some(format!("{:?}", (service, ids, rest)))
            }
            Restored::Log(it) => {
                let uid = it.attributes.into_iter().next()?.1;
                let is_named = matches!(&uid, Value::Text(text) if !text.trim().is_empty());
                is_named.then(|| format!("{:?}", (service, uid, it.time, it.body, it.event_name)))
            }
        }
    }

    fn mark(&self, row: usize) -> Option<Mark<'_>> {
        Mark::of(self.text_at(Fixed::Types, row)?)
    }

    fn restorer(&self, row: usize) -> Option<Restorer<'_>> {
        Some(Restorer {
            stored: self.text_at(Fixed::Types, row)?,
            sent: self.mark(row).unwrap_or_default().signatures,
        })
    }

    /// The row that its record would have with nothing added, unless it is that already.
    pub(super) fn as_sent(&self, row: usize) -> Option<Rows> {
        let types = self.mark(row).and(self.text_at(Fixed::Types, row))?;
        let delivery = types
            .find(Delivery::SEPARATOR)
            .map_or("", |at| &types[at..]);
        let mut builder = RowsBuilder::verbatim(self.signal, delivery);
        builder.set_origin(&self.origin(row)?);
        match self.signal {
            Signal::Logs => builder.push_log(&self.log(row)?),
            Signal::Spans => builder.push_span(&self.span(row)?),
        }
        Some(builder.finish())
    }

    fn log(&self, row: usize) -> Option<Log<'static>> {
        let mut signature = self.restorer(row)?;
        let attributes = self.attributes(AttributeMap::Attributes, row, &mut signature)?;
        let mark = self.mark(row).unwrap_or_default();
        let id = |column, letter| match mark.added.contains(letter) {
            true => [0; 16],
            false => self.id(column, row).to_le_bytes(),
        };
        let number = |column| self.integer(column, row).unwrap_or(0);
        Some(Log {
            time: self.time_at(row),
            observed_time: self.integer(Fixed::ObservedTime, row),
            severity_number: number(Fixed::SeverityNumber) as i32,
            severity_text: self.owned(Fixed::SeverityText, row),
            body: signature.next(self.text_at(Fixed::Body, row).unwrap_or_default())?,
            attributes,
            dropped_attributes: number(Fixed::DroppedAttributes) as u32,
            flags: number(Fixed::Flags) as u32,
            trace_id: TraceId::from_bytes(&id(Fixed::TraceId, as_sent::TRACE_ID_ADDED)),
            span_id: SpanId::from_bytes(&id(Fixed::SpanId, as_sent::SPAN_ID_ADDED)[..8]),
            event_name: self.owned(Fixed::EventName, row),
        })
    }

    fn origin(&self, row: usize) -> Option<Origin<'static>> {
        let mut written = Restorer {
            stored: self.text_at(Fixed::Origin, row)?,
            sent: self.mark(row).unwrap_or_default().origin,
        };
        let resource = self.attributes(AttributeMap::Resource, row, &mut written)?;
        Some(Origin {
            resource,
            scope_name: self.owned(Fixed::ScopeName, row),
            scope_version: self.owned(Fixed::ScopeVersion, row),
            ..details::read_origin(written)?
        })
    }

    fn span(&self, row: usize) -> Option<Span<'static>> {
        let mut signature = self.restorer(row)?;
        let attributes = self.attributes(AttributeMap::Attributes, row, &mut signature)?;
        let mut value = |column| signature.next(self.text_at(column, row).unwrap_or_default());
        let (events, links) = (value(Fixed::Events)?, value(Fixed::Links)?);
        let id = |column| self.id(column, row).to_le_bytes();
        let count = |column| self.integer(column, row).unwrap_or(0) as u32;
        Some(Span {
            trace_id: TraceId::from_bytes(&id(Fixed::TraceId))?,
            span_id: SpanId::from_bytes(&id(Fixed::SpanId)[..8])?,
            parent_span_id: SpanId::from_bytes(&id(Fixed::ParentSpanId)[..8]),
            trace_state: self.owned(Fixed::TraceState, row),
            flags: count(Fixed::Flags),
            name: self.owned(Fixed::Name, row),
            kind: SpanKind::from_name(self.text_at(Fixed::Kind, row)?)?,
            start: self.time_at(row),
            duration_ns: self.integer(Fixed::Duration, row)?,
            attributes,
            dropped_attributes: count(Fixed::DroppedAttributes),
            events: details::events_from_value(events),
            dropped_events: count(Fixed::DroppedEvents),
            links: details::links_from_value(links),
            dropped_links: count(Fixed::DroppedLinks),
            status: SpanStatus::from_name(self.text_at(Fixed::Status, row)?)?,
            status_message: self.owned(Fixed::StatusMessage, row),
        })
    }

    fn attributes(
        &self,
        attribute_map: AttributeMap,
        row: usize,
        signature: &mut Restorer,
    ) -> Option<Attributes<'static>> {
        let mut attributes = Vec::new();
        for (key, text) in self.sorted_pairs(attribute_map, row) {
            let (was_added, value) = (signature.next_was_added(), signature.next(text)?);
            attributes.extend((!was_added).then(|| (key.to_owned().into(), value)));
        }
        Some(attributes)
    }

    /// A row's whole attribute map, in the order of its keys.
    pub fn sorted_pairs(&self, attribute_map: AttributeMap, row: usize) -> Vec<(&str, &str)> {
        let stored = self.attribute_map(attribute_map);
        let text_of = |pair: &super::Pair| {
            (
                self.str(stored.keys[pair.key as usize]),
                self.str(pair.value),
            )
        };
        let mut pairs: Vec<_> = stored.of_row(row).iter().map(text_of).collect();
        if attribute_map == AttributeMap::Resource {
            pairs.extend(self.text_at(Fixed::Host, row).map(|host| (HOST_KEY, host)));
        }
        pairs.sort_unstable();
        pairs
    }

    fn owned(&self, column: Fixed, row: usize) -> Cow<'static, str> {
        self.text_at(column, row)
            .unwrap_or_default()
            .to_owned()
            .into()
    }
}

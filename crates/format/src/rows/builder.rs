//! Turns records into rows.

use std::{borrow::Cow, ops::Range};

use ahash::{AHashMap, RandomState};
use stratum_model::{
    Attributes, Level, Log, Origin, Signal, Span, UNKNOWN_SERVICE, Value, attribute,
    kubernetes_service,
};

use super::{
    Cell, Pair, Rows, Table, Values,
    as_sent::{self, Additions, Signatures},
    details, id_to_number,
};
use crate::{
    AttributeMap, Fixed,
    column::{HOST_KEY, SERVICE_KEY},
};

/// Footers and indexes list the services. A longer name is whole only in
/// `resource['service.name']`.
pub const SERVICE_BYTES_MAX: usize = 255;

pub struct RowsBuilder {
    table: Table,
    /// Those that are complete.
    rows: usize,
    shared: SharedCells,
    /// The number of each key seen so far, by attribute map.
    key_numbers: [AHashMap<Box<str>, u32>; 2],
    /// What the current origin gives to each of its rows.
    origin_cells: [(Fixed, Cell); 5],
    origin_pairs: Range<u32>,
    /// The types of the current resource's attributes.
    resource_signature: Signatures,
    /// Those, and then the types of the rest of the origin.
    origin_signature: Signatures,
    /// If so, the rows of the current resource need a mark (`as_sent`).
    is_service_inferred: bool,
    signature: Signatures,
    /// If it is set, records are stored as they were sent, and this follows their signatures.
    verbatim_suffix: Option<String>,
    scratch: String,
    positions: Vec<usize>,
}

/// Also says whether it was inferred, and not stated.
fn service_of<'a>(origin: &'a Origin, may_infer: bool, scratch: &'a mut String) -> (&'a str, bool) {
    let stated = attribute(&origin.resource, SERVICE_KEY).filter(|it| **it != Value::Empty);
    let inferred = match stated {
        _ if !may_infer => None,
        None => kubernetes_service(&origin.resource),
        Some(Value::Bytes(name)) => as_sent::bytes_as_text(name),
        Some(_) => None,
    };
    let service = inferred
        .or(stated.map(|it| it.text(scratch)))
        .unwrap_or(UNKNOWN_SERVICE);
    (
        &service[..service.floor_char_boundary(SERVICE_BYTES_MAX)],
        inferred.is_some(),
    )
}

impl RowsBuilder {
    pub fn new(signal: Signal) -> Self {
        let mut builder = Self {
            table: Table::new(signal),
            rows: 0,
            shared: SharedCells::new(),
            key_numbers: Default::default(),
            origin_cells: [(Fixed::Service, Cell::NULL); 5],
            origin_pairs: 0..0,
            resource_signature: Signatures::default(),
            origin_signature: Signatures::default(),
            is_service_inferred: false,
            signature: Signatures::default(),
            verbatim_suffix: None,
            scratch: String::new(),
            positions: Vec::new(),
        };
        builder.set_origin(&Origin::default());
        builder
    }

    /// For rows that are only compared. `delivery` is the end of their `_types`.
    pub(super) fn verbatim(signal: Signal, delivery: &str) -> Self {
        Self {
            verbatim_suffix: Some(delivery.to_owned()),
            ..Self::new(signal)
        }
    }

    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn memory_bytes(&self) -> usize {
        const BYTES_PER_KEY: usize = 64;
        self.table.memory_bytes()
            + self
                .key_numbers
                .iter()
                .map(|keys| keys.len() * BYTES_PER_KEY)
                .sum::<usize>()
    }

    pub fn finish(mut self) -> Rows {
        self.table.shrink_to_fit();
        self.table.into()
    }

    /// Applies to the records pushed from now on.
    pub fn set_origin(&mut self, origin: &Origin) {
        self.signature.clear();
        let start = self
            .store_attributes(AttributeMap::Resource, &origin.resource, &[])
            .start;

        let host_number = self.key_numbers[AttributeMap::Resource as usize]
            .get(HOST_KEY)
            .copied();
        let pairs = &mut self.table.attribute_maps[AttributeMap::Resource as usize].pairs;
        let host = (start as usize..pairs.len()).find(|&at| Some(pairs[at].key) == host_number);
        let host = host.map(|at| pairs.remove(at).value);
        self.origin_pairs = start..pairs.len() as u32;

        let may_infer = self.verbatim_suffix.is_none();
        let (service, is_inferred) = service_of(origin, may_infer, &mut self.scratch);
        self.is_service_inferred = is_inferred;
        let service = self.shared.store(&mut self.table, service);
        self.origin_cells[0] = (Fixed::Service, service);
        self.origin_cells[1] = (Fixed::Host, host.unwrap_or(Cell::NULL));
        self.resource_signature.clone_from(&self.signature);
        self.set_scope(origin);
    }

    /// That which the rows of an `origin` would have.
    pub fn service_of(origin: &Origin) -> String {
        service_of(origin, true, &mut String::new()).0.to_owned()
    }

    /// That of the rows which are pushed next.
    pub fn service(&self) -> &str {
        self.table.str(self.origin_cells[0].1)
    }

    /// As [`Self::set_origin`], for one whose resource is that of the last. It is not stored again.
    pub fn set_scope(&mut self, origin: &Origin) {
        self.signature.clone_from(&self.resource_signature);
        let rest = details::rest_of_origin(origin);
        let rest = rest.as_ref().map(|rest| self.sign(rest));
        std::mem::swap(&mut self.origin_signature, &mut self.signature);
        self.scratch.clone_from(&self.resource_signature.stored);
        details::write_origin(rest.as_deref(), &mut self.scratch);
        self.origin_cells = [
            self.origin_cells[0],
            self.origin_cells[1],
            (
                Fixed::Origin,
                self.shared.store(&mut self.table, &self.scratch),
            ),
            (
                Fixed::ScopeName,
                self.store_unless_empty(&origin.scope_name),
            ),
            (
                Fixed::ScopeVersion,
                self.store_unless_empty(&origin.scope_version),
            ),
        ];
    }

    pub fn push_log(&mut self, log: &Log) {
        self.push_parsed_log(log, &Additions::default(), false);
    }

    /// With `is_time_observed`, `log.time` was not sent, and stands for its observed time.
    pub fn push_parsed_log(&mut self, log: &Log, additions: &Additions, is_time_observed: bool) {
        let attributes = [&log.attributes, &additions.attributes];
        self.start_row(log.time, attributes, log.dropped_attributes, log.flags);
        let stated_level = Level::of(log.severity_number, &log.severity_text);
        self.push_value(Fixed::Body, &log.body);
        self.push_label(
            Fixed::Level,
            stated_level.or(additions.level).map_or("", Level::name),
        );
        self.push_label(Fixed::SeverityText, &log.severity_text);
        self.push_label(Fixed::EventName, &log.event_name);
        self.push_unless_zero(Fixed::SeverityNumber, log.severity_number.into());
        self.push_integer(Fixed::ObservedTime, log.observed_time);
        let (trace_id, span_id) = (
            log.trace_id.or(additions.trace_id),
            log.span_id.or(additions.span_id),
        );
        self.push_id(Fixed::TraceId, trace_id.as_ref().map_or(&[], |id| &id.0));
        self.push_id(Fixed::SpanId, span_id.as_ref().map_or(&[], |id| &id.0));
        let added = [
            (trace_id != log.trace_id).then_some(as_sent::TRACE_ID_ADDED),
            (span_id != log.span_id).then_some(as_sent::SPAN_ID_ADDED),
            is_time_observed.then_some(as_sent::TIME_OBSERVED),
        ];
        self.end_row(stated_level.is_none() && additions.level.is_some(), added);
    }

    pub fn push_span(&mut self, span: &Span) {
        self.start_row(
            span.start,
            [&span.attributes, &Vec::new()],
            span.dropped_attributes,
            span.flags,
        );
        self.push_value(Fixed::Events, &details::events_to_value(&span.events));
        self.push_value(Fixed::Links, &details::links_to_value(&span.links));
        let name = self.shared.store(&mut self.table, &span.name);
        self.push_cell(Fixed::Name, name);
        self.push_label(Fixed::Kind, span.kind.name());
        self.push_label(Fixed::Status, span.status.name());
        self.push_label(Fixed::StatusMessage, &span.status_message);
        self.push_label(Fixed::TraceState, &span.trace_state);
        self.push_integer(Fixed::Duration, Some(span.duration_ns));
        self.push_unless_zero(Fixed::DroppedEvents, span.dropped_events.into());
        self.push_unless_zero(Fixed::DroppedLinks, span.dropped_links.into());
        self.push_id(Fixed::TraceId, &span.trace_id.0);
        self.push_id(Fixed::SpanId, &span.span_id.0);
        self.push_id(
            Fixed::ParentSpanId,
            span.parent_span_id.as_ref().map_or(&[], |id| &id.0),
        );
        self.end_row(false, [None; 3]);
    }

    fn start_row(
        &mut self,
        time: i64,
        [attributes, added]: [&Attributes; 2],
        dropped_attributes: u32,
        flags: u32,
    ) {
        self.push_integer(Fixed::Time, Some(time));
        self.push_unless_zero(Fixed::DroppedAttributes, dropped_attributes.into());
        self.push_unless_zero(Fixed::Flags, flags.into());
        for (column, cell) in self.origin_cells {
            self.push_cell(column, cell);
        }
        self.table.attribute_maps[AttributeMap::Resource as usize]
            .rows
            .push(self.origin_pairs.clone());

        self.signature.clear();
        let pairs = self.store_attributes(AttributeMap::Attributes, attributes, added);
        self.table.attribute_maps[AttributeMap::Attributes as usize]
            .rows
            .push(pairs);
    }

    fn end_row(&mut self, is_level_added: bool, added: [Option<char>; 3]) {
        let is_changed =
            self.is_service_inferred || self.origin_signature.differ() || self.signature.differ();
        if let Some(suffix) = &self.verbatim_suffix {
            self.signature.stored.push_str(suffix);
        } else if is_changed || is_level_added || added != [None; 3] {
            self.scratch.clear();
            for signatures in [&self.signature, &self.origin_signature] {
                self.scratch.push(as_sent::SEPARATOR);
                if signatures.differ() {
                    signatures.write_as_sent(&mut self.scratch);
                }
            }
            self.scratch.push(as_sent::SEPARATOR);
            self.scratch.extend(added.into_iter().flatten());
            self.signature.stored.push_str(&self.scratch);
        }
        let types = self.shared.store(&mut self.table, &self.signature.stored);
        self.push_cell(Fixed::Types, types);
        self.rows += 1;
    }

    /// Adds the types to the signature in the order of the keys, which is the one order that a
    /// reader can know.
    fn store_attributes<'a>(
        &mut self,
        attribute_map: AttributeMap,
        attributes: &[(Cow<'a, str>, Value<'a>)],
        added: &[(Cow<'a, str>, Value<'a>)],
    ) -> Range<u32> {
        let start = self.table.attribute_map(attribute_map).pairs.len() as u32;
        let mut positions = std::mem::take(&mut self.positions);
        positions.clear();
        // Backwards and with a stable sort, so that of equal keys the last that was sent is kept.
        positions.extend((0..attributes.len()).rev());
        let is_scalar = |at: &usize| !matches!(added[*at].1, Value::Array(_) | Value::Map(_));
        positions.extend(
            (0..added.len())
                .filter(is_scalar)
                .map(|at| attributes.len() + at),
        );
        let pair =
            |at: usize| (attributes.get(at)).unwrap_or_else(|| &added[at - attributes.len()]);
        positions.sort_by_key(|&position| &pair(position).0);
        positions.dedup_by_key(|position| &pair(*position).0);
        for &position in &positions {
            let (key, value) = pair(position);
            let value = if position < attributes.len() {
                self.sign(value)
            } else {
                self.signature.push_added(value);
                Cow::Borrowed(value)
            };
            let key = self.key_number(attribute_map, key);
            let value = self
                .shared
                .store(&mut self.table, value.text(&mut self.scratch));
            self.table.attribute_maps[attribute_map as usize]
                .pairs
                .push(Pair { key, value });
        }
        self.positions = positions;
        start..self.table.attribute_map(attribute_map).pairs.len() as u32
    }

    fn key_number(&mut self, attribute_map: AttributeMap, key: &str) -> u32 {
        let numbers = &mut self.key_numbers[attribute_map as usize];
        if let Some(&number) = numbers.get(key) {
            return number;
        }
        let number = numbers.len() as u32;
        numbers.insert(key.into(), number);
        let cell = self.table.store(key);
        self.table.attribute_maps[attribute_map as usize]
            .keys
            .push(cell);
        number
    }

    /// Adds the value's types to the signature, and returns it as it is stored.
    fn sign<'v, 'a>(&mut self, value: &'v Value<'a>) -> Cow<'v, Value<'a>> {
        if self.verbatim_suffix.is_none() {
            return self.signature.push(value);
        }
        value.write_signature(&mut self.signature.stored);
        Cow::Borrowed(value)
    }

    fn push_value(&mut self, column: Fixed, value: &Value) {
        let value = self.sign(value);
        let cell = if *value == Value::Empty {
            Cell::NULL
        } else {
            self.table.store(value.text(&mut self.scratch))
        };
        self.push_cell(column, cell);
    }

    fn store_unless_empty(&mut self, text: &str) -> Cell {
        if text.is_empty() {
            Cell::NULL
        } else {
            self.shared.store(&mut self.table, text)
        }
    }

    fn push_label(&mut self, column: Fixed, text: &str) {
        let cell = self.store_unless_empty(text);
        self.push_cell(column, cell);
    }

    fn push_unless_zero(&mut self, column: Fixed, integer: i64) {
        self.push_integer(column, (integer != 0).then_some(integer));
    }

    fn push_cell(&mut self, column: Fixed, cell: Cell) {
        let Values::Texts(cells) = &mut self.table.fixed[column as usize] else {
            wrong_signal(column)
        };
        put(cells, self.rows, cell, Cell::NULL);
    }

    fn push_integer(&mut self, column: Fixed, integer: Option<i64>) {
        let Values::Integers(integers) = &mut self.table.fixed[column as usize] else {
            wrong_signal(column)
        };
        put(integers, self.rows, integer, None);
    }

    fn push_id(&mut self, column: Fixed, id: &[u8]) {
        let Values::Ids(ids) = &mut self.table.fixed[column as usize] else {
            wrong_signal(column)
        };
        put(ids, self.rows, id_to_number(id), 0);
    }
}

#[inline]
fn put<T: Copy + PartialEq>(column: &mut Vec<T>, row: usize, value: T, null: T) {
    if value != null {
        if column.len() < row {
            column.resize(row, null);
        }
        column.push(value);
    }
}

/// Gives a text that came lately the same cell again. Whoever writes the rows then knows it without
/// reading it, by which time it has left the processor's cache.
struct SharedCells {
    hasher: RandomState,
    recent: Box<[Cell; 1024]>,
}

impl SharedCells {
    /// Longer texts seldom repeat, and memory is charged by what a table holds.
    const BYTES_MAX: usize = 64;

    fn new() -> Self {
        Self {
            hasher: RandomState::new(),
            recent: Box::new([Cell::NULL; _]),
        }
    }

    fn store(&mut self, table: &mut Table, text: &str) -> Cell {
        if text.len() > Self::BYTES_MAX {
            return table.store(text);
        }
        let cell =
            &mut self.recent[self.hasher.hash_one(text.as_bytes()) as usize % self.recent.len()];
        if *cell == Cell::NULL
            || cell.length as usize != text.len()
            || table.bytes(*cell) != text.as_bytes()
        {
            *cell = table.store(text);
        }
        *cell
    }
}

fn wrong_signal(column: Fixed) -> ! {
    panic!("this builder's signal has no column {column:?}")
}

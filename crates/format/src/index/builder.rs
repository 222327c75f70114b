//! Builds the index of rows as they go into a file.

use std::{collections::hash_map::Entry, ops::Range};

use ahash::AHashMap;
use stratum_model::{Part, Signal, TimeRanges, TraceId};

use super::{
    posting::{Posting, normalise},
    writer::IndexWriter,
};
use crate::{
    AttributeMap, EncodedFile, Fixed, Key,
    names::Numbering,
    rows::{Cell, Pair, Source},
};

/// For rows of one UTC day. It is quickest if those of a service come together, in order of time.
#[derive(Default)]
pub(crate) struct IndexBuilder {
    services: Numbering,
    service: Option<u32>,
    postings: Postings,
    seen: Seen,
}

#[derive(Default)]
struct Postings {
    all: Vec<Posting>,
    /// Where in `all` the current service last had each key.
    latest: AHashMap<Key, u32>,
}

/// A larger map would miss the processor's cache, and what it forgets is joined by the final sort
/// anyway.
const LATEST_MAX: usize = 14_000;

/// Some of the cells whose keys have been posted. Rows that share a resource or a label share its
/// cell, which need be read only once for each service and second.
struct Seen(Vec<Option<Sight>>);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Sight {
    cell: Cell,
    source: u32,
    service: u32,
    second: u32,
    role: Role,
}

/// Empty texts can share a cell whatever they are for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Name(AttributeMap),
    Value(AttributeMap),
    /// The cell is a range of pairs.
    WholeResource,
}

impl Seen {
    const BITS: u32 = 11;

    #[inline(always)]
    fn is_new(&mut self, sight: Sight) -> bool {
        let slot = sight.cell.slot(sight.source, Self::BITS);
        self.0[slot].replace(sight) != Some(sight)
    }
}

impl Default for Seen {
    fn default() -> Self {
        Self(vec![None; 1 << Self::BITS])
    }
}

impl Postings {
    fn add(&mut self, posting: Posting) {
        match self.latest.entry(posting.key) {
            Entry::Occupied(latest) if self.all[*latest.get() as usize].absorb(posting) => {}
            latest => {
                stratum_memory::job::checkpoint();
                latest.insert_entry(self.all.len() as u32);
                self.all.push(posting);
            }
        }
    }
}

impl IndexBuilder {
    pub fn add<'a>(&mut self, service: &str, rows: impl Iterator<Item = (&'a Source, usize)>) {
        let service = self.services.number(service);
        if self.service.replace(service) != Some(service) {
            self.postings.latest.clear();
        }
        rows.for_each(|(source, row)| self.add_row(service, source, row));
    }

    fn add_row(&mut self, service: u32, source: &Source, row: usize) {
        if self.postings.latest.len() > LATEST_MAX {
            self.postings.latest.clear();
        }
        let table = source.table();
        let here = Posting::at(Key(0), service, table.time_at(row));
        let mut add = |key| self.postings.add(Posting { key, ..here });
        let mut is_new = |cell, role| {
            self.seen.is_new(Sight {
                cell,
                source: source.serial,
                service,
                second: here.first,
                role,
            })
        };
        if let Some(trace) = TraceId::from_bytes(&table.id(Fixed::TraceId, row).to_le_bytes()) {
            add(Key::of_trace(trace));
        }
        if table.signal == Signal::Logs {
            Key::for_each_id(table.bytes(table.cell(Fixed::Body, row)), &mut add);
        } else {
            Key::for_each_id(table.bytes(table.cell(Fixed::Events, row)), &mut add);
            let name = table.cell(Fixed::Name, row);
            if is_new(name, Role::Value(AttributeMap::Attributes)) {
                Key::for_each_id(table.bytes(name), &mut add);
            }
        }
        let host = table.cell(Fixed::Host, row);
        if host != Cell::NULL && is_new(host, Role::Value(AttributeMap::Resource)) {
            add(Key::of_resource_value(table.str(host)));
        }
        for attribute_map in AttributeMap::ALL {
            let pairs = table.attribute_map(attribute_map);
            let Range { start, end } = pairs.rows[row];
            let whole = Cell {
                start,
                length: end - start,
            };
            if attribute_map == AttributeMap::Resource && !is_new(whole, Role::WholeResource) {
                continue;
            }
            for &Pair { key, value } in pairs.of_row(row) {
                if is_new(pairs.keys[key as usize], Role::Name(attribute_map)) {
                    add(Key::of_name(
                        attribute_map,
                        table.str(pairs.keys[key as usize]),
                    ));
                }
                match attribute_map {
                    _ if !is_new(value, Role::Value(attribute_map)) => {}
                    AttributeMap::Resource => add(Key::of_resource_value(table.str(value))),
                    AttributeMap::Attributes => Key::for_each_id(table.bytes(value), &mut add),
                }
            }
        }
    }

    /// `times` are those of the rows. `None` if they have no keys in `part`.
    pub fn finish(self, signal: Signal, times: &TimeRanges, part: Part) -> Option<EncodedFile> {
        let mut postings = self.postings.all;
        if part != Part::WHOLE {
            postings.retain(|posting| part.contains(posting.key.position()));
        }
        // By key and then within each, which is quicker than comparing whole postings throughout.
        postings.sort_unstable_by_key(|posting| posting.key);
        postings
            .chunk_by_mut(|a, b| a.key == b.key)
            .for_each(<[_]>::sort_unstable);
        normalise(&mut postings, part);
        let mut writer = IndexWriter::new(signal, part);
        writer.append(&postings);
        writer.finish(&self.services.names, times)
    }
}

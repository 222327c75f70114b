//! The records of one block, from when they are read until they get their ids.

use itertools::Either;
use stratum_model::{Log, Nanos, Origin, Value, attribute};

use super::{PARTS_MAX, capacity_bytes, first_bytes, joins::OpenLog, line, sent_time};
use crate::{
    digest::{Hasher, SERVICE_KEY, Tag},
    evidence::Row,
};

/// The block that is being read. Its hashes of origins are made when a record first needs them.
#[derive(Default)]
pub(super) struct Block {
    /// One of each for every record, whether or not it was accepted.
    pub rows: Vec<Row>,
    pub records: Vec<Record>,
    pub aliases: line::Aliases,
    pub open_log: Option<OpenLog>,
    /// For each named line of a log that has several: the place of that log, the line's hash, and its time.
    pub joined_lines: Vec<(usize, u128, Option<Nanos>)>,
    pub names_instance: bool,
    pub states_service: bool,
    pub origin: OriginHashes,
}

#[derive(Default)]
pub(crate) struct OriginHashes {
    pub service: Option<u128>,
    resource: Option<u128>,
    pub scope: Option<u128>,
}

impl OriginHashes {
    pub fn service(&mut self, hasher: &mut Hasher, origin: &Origin) -> u128 {
        *self.service.get_or_insert_with(|| hasher.service(origin))
    }

    /// The hash of a log, and its [`Record::neighbourhood`].
    pub fn log(
        &mut self,
        hasher: &mut Hasher,
        origin: &Origin,
        log: &Log,
        uid: Option<&Value>,
    ) -> (u128, u64) {
        if let Some(uid) = uid {
            let service = *(self.service).get_or_insert_with(|| hasher.service_of_uid(origin));
            return (hasher.log_with_uid(service, uid, log), first_bytes(uid));
        }
        let resource = *self.resource.get_or_insert_with(|| hasher.resource(origin));
        let scope = *(self.scope).get_or_insert_with(|| hasher.scope(resource, origin));
        (hasher.log(scope, log), resource as u64)
    }
}

impl Block {
    /// About how many it will get. None if it shows no sign of an identity.
    pub fn coming_ids(&self) -> usize {
        let may_get_ids = (self.rows.last()).is_some_and(|row| row.clock != 0 || row.names_itself);
        usize::from(may_get_ids) * self.rows.len().min(PARTS_MAX)
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.rows)
            + capacity_bytes(&self.records)
            + capacity_bytes(&self.joined_lines)
            + self.aliases.memory_bytes()
    }

    /// For each record, the number of its row, or of the next row if it is rejected.
    pub fn row_numbers(&self, first_row: u32) -> Vec<u32> {
        let next = |next: &mut u32, it: &Record| {
            Some(std::mem::replace(next, *next + u32::from(it.is_accepted)))
        };
        self.records.iter().scan(first_row, next).collect()
    }

    /// Any other service is chosen by a node, from what may differ between two tries.
    pub fn note_service(&mut self, origin: &Origin) {
        if self.rows.is_empty() {
            let service = attribute(&origin.resource, SERVICE_KEY);
            self.states_service = matches!(service, Some(Value::Text(_)));
        }
    }

    /// Of the records at these places, in this order.
    pub fn hash(&self, hasher: &mut Hasher, places: impl Iterator<Item = usize>) -> u128 {
        // A log with a uid may have an observed time that its own hash leaves out. It counts here,
        // since a receipt for the block goes by the times of the rows.
        let records = places.flat_map(|at| {
            let (record, all) = (&self.records[at], &self.joined_lines);
            let lines = all[all.partition_point(|it| it.0 < at)..].iter();
            let mut lines = lines.take_while(move |it| it.0 == at).peekable();
            let time = sent_time(&self.rows[at]).filter(|_| !record.has_time);
            match lines.peek() {
                Some(_) => Either::Left(lines.map(|it| (it.1, it.2))),
                None => Either::Right(std::iter::once((record.hash, time))),
            }
        });
        let words =
            records.flat_map(|(hash, time)| std::iter::once(hash).chain(time.map(|it| it as u128)));
        hasher.combine(Tag::Block, words)
    }

    /// Its hash once it is sorted, and the place that each accepted record then has. `None` if it
    /// is sorted as it is, as most are.
    pub fn sorted(&self, hasher: &mut Hasher) -> Option<(u128, Vec<u32>)> {
        let key = |at: u32| {
            let (row, record) = (&self.rows[at as usize], &self.records[at as usize]);
            (sent_time(row), record.hash, at)
        };
        let places = 0..self.rows.len() as u32;
        if places.clone().is_sorted_by_key(key) {
            return None;
        }
        let mut order = Vec::from_iter(places);
        order.sort_unstable_by_key(|&at| key(at));
        let mut ranks = vec![0; order.len()];
        for (rank, &at) in (0..).zip(&order) {
            ranks[at as usize] = rank;
        }
        let mut records = self.records.iter();
        ranks.retain(|_| records.next().is_some_and(|it| it.is_accepted));
        let hash = self.hash(hasher, order.into_iter().map(|at| at as usize));
        Some((hash, ranks))
    }
}

#[derive(Clone, Copy)]
#[repr(Rust, packed(8))]
pub(super) struct Record {
    pub hash: u128,
    /// For an id that has no time to be ordered by.
    pub neighbourhood: u64,
    /// Whether `hash` covers the time of its row.
    pub has_time: bool,
    pub is_accepted: bool,
}

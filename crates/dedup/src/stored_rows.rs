//! Works out ids from the rows of a data file, for a purge, or once they are lost.
//!
//! A record that states its time is found by its row (`equal_rows`). Any other has another time at each try, so
//! only its id can find it. The row of such a record has a value in the column `_name`: those of its ids that
//! do not follow from its other columns (`record_name`). For a log that its uid names, and that came without
//! a key, that is none. A row of several lines has the ids of them all.

use ahash::AHashMap;
use itertools::Itertools;
use stratum_model::{Log, Nanos, Origin, Signal, Span, Tenant, Value};

use crate::{
    Cutoff, Id, IdKind, Identity, IdentityBuilder, Ids, Item, Receipt, RowClass, Shape, StoredAs,
    digest::{Hasher, Tag},
    record_ids::{line, value_of},
    record_name::{NameItem, RecordName},
};

/// Far fewer than a request may have ids.
const RECORDS_PER_SET: usize = 50_000;

/// Of one row, which so grows by 200 kB at most. Further ones go to the next.
const CARRIED_TIES_MAX: usize = 4096;

impl Identity {
    /// Whether any row is to have a `_name`. It needs the same feature level as links.
    pub fn has_record_names(&self) -> bool {
        self.has_links
            && (self.ids_for_names().next().is_some() || self.sent_lines.are_any_stored())
    }

    /// What some `kept` rows add to their `_name`, in their order: the ties that a commit of these `new` ids gives to
    /// logs which it leaves out. The rows of those are stored already, and cannot gain them.
    pub fn carried_ties(&self, kept: &[bool], new: &Ids) -> Vec<(usize, String)> {
        let ties = (self.parts.iter()).filter(|it| it.is_tie() && !kept[it.range().start]);
        let items = ties.filter_map(|it| {
            let stored_as = new[it.kind].get(it.id)?.1?.notes.stored_as;
            stored_as
                .class
                .is_known()
                .then_some(NameItem::Tie(it.id, stored_as))
        });
        let items = items.collect_vec();
        let names = items.chunks(CARRIED_TIES_MAX).map(|items| {
            let mut name = String::new();
            items.iter().for_each(|it| it.write(&mut name));
            name
        });
        kept.iter().positions(|it| *it).zip(names).collect()
    }

    fn ids_for_names(&self) -> impl Iterator<Item = (u32, Id)> {
        let ties = self.parts.iter().filter(|it| it.is_tie());
        (self.timeless_names()).chain(ties.map(|it| (it.rows.start, it.id)))
    }

    /// What each row has in `_name`, given whether it shows a uid.
    pub fn record_names(
        &self,
        shows_uid: impl Iterator<Item = bool>,
    ) -> impl Iterator<Item = Option<String>> {
        let mut ids = self.ids_for_names().sorted_unstable().peekable();
        (0..).zip(shows_uid).map(move |(row, shows_uid)| {
            let follows = shows_uid
                && self.rows[row as usize].names_itself
                && self.named_apart.binary_search(&row).is_err()
                && !self.has_idempotency_key
                && !self.is_joined(row);
            let mut name = None;
            while let Some((_, id)) = ids.next_if(|it| it.0 == row) {
                let name = name.get_or_insert_default();
                if !follows {
                    NameItem::Id(id).write(name);
                }
            }
            for hash in self.sent_lines.stored_hashes(row) {
                NameItem::Sent(hash).write(name.get_or_insert_default());
            }
            name
        })
    }
}

impl Cutoff {
    /// An id that is stored once the rows of a tenant's logs have given back the ids of this loss. It lasts as
    /// long as they do.
    pub fn marker(self, tenant: &Tenant) -> Ids {
        let words = [self.version.0.into(), self.before as u128];
        let hash = Hasher::new(tenant, Signal::Logs, None).combine(Tag::Loss, words);
        let receipt = Receipt {
            oldest_row: self.before,
            newest_row: self.before,
            ..Receipt::default()
        };
        let mut ids = Ids::default();
        ids[IdKind::Request] = [(Id::timeless(0, hash), Some(receipt))]
            .into_iter()
            .collect();
        ids
    }
}

/// Takes the rows in the order of their file.
pub struct StoredRowIds {
    tenant: Tenant,
    signal: Signal,
    builder: IdentityBuilder,
    /// Of each record in the builder.
    classes: Vec<RowClass>,
    /// Those from the column `_name`.
    named: Vec<Item>,
    sets: Vec<Ids>,
}

impl StoredRowIds {
    /// The attribute by which a log names itself.
    pub const UID_KEY: &str = crate::record_ids::UID_KEY;

    pub fn new(tenant: &Tenant, signal: Signal) -> Self {
        Self {
            tenant: tenant.clone(),
            signal,
            builder: IdentityBuilder::new(tenant, signal, None),
            classes: Vec::new(),
            named: Vec::new(),
            sets: Vec::new(),
        }
    }

    /// Whether a `log` that came without a key is one for [`Self::add_log`].
    pub fn names_itself(log: &Log) -> bool {
        value_of(&log.attributes, Self::UID_KEY).is_some()
    }

    /// The one id that [`Self::add_log`] gives a `log` whatever its service, time and body.
    pub fn id_by_uid(tenant: &Tenant, log: &Log) -> Option<Id> {
        let uid = value_of(&log.attributes, Self::UID_KEY)?.clone();
        let mut builder = IdentityBuilder::new(tenant, Signal::Logs, None);
        let mark = (line::KEY.into(), Value::Array(vec![Value::Empty]));
        let line = Log {
            attributes: vec![(Self::UID_KEY.into(), uid), mark],
            ..Log::default()
        };
        builder.add_log(&Origin::default(), &line, 0, Ok(()));
        let parts = builder.finish().ok()?.parts;
        Some(parts.iter().find(|it| it.shape == Shape::Named)?.id)
    }

    pub fn add_span(&mut self, origin: &Origin, span: &Span) {
        (self.builder).add_span(origin, span, span.start, Ok(()));
        self.end_record(RowClass::default());
    }

    /// `log` is as it is stored. That does not tell whether it stated its time or was given one, so it
    /// gets the id of either case that is possible, and that of a line of a file.
    pub fn add_log(&mut self, origin: &Origin, mut log: Log, class: RowClass) {
        let time: Nanos = log.time;
        let may_be_given = log.observed_time.is_none_or(|it| it == time);
        for sent in [Some(time), may_be_given.then_some(0)]
            .into_iter()
            .flatten()
        {
            log.time = sent;
            (self.builder).add_log(origin, &log, time, Ok(()));
            self.end_record(class);
        }
        log.time = time;
        (log.attributes).push((line::KEY.into(), Value::Array(vec![Value::Empty])));
        (self.builder).add_log(origin, &log, time, Ok(()));
        self.end_record(class);
    }

    /// Adds the ids in the `_name` of a row of this `time`. One that cannot be decoded has none.
    pub fn add_name(&mut self, name: &str, time: Nanos, class: RowClass) {
        for item in RecordName(name).items() {
            let (id, stored_as) = match item {
                NameItem::Id(id) => (id, StoredAs { time, class }),
                NameItem::Tie(id, stored_as) => (id, stored_as),
                NameItem::Sent(_) => continue,
            };
            let mut receipt = Receipt::default().stored_as(stored_as);
            (receipt.oldest_row, receipt.newest_row) = (stored_as.time, stored_as.time);
            self.named.push((id, Some(receipt)));
        }
        if self.named.len() >= RECORDS_PER_SET {
            self.end_named_set();
        }
    }

    fn end_named_set(&mut self) {
        if !self.named.is_empty() {
            self.sets.push_mut(Ids::default())[IdKind::Block] = self.named.drain(..).collect();
        }
    }

    pub fn finish(mut self) -> Vec<Ids> {
        self.end_set();
        self.end_named_set();
        self.sets
    }

    fn end_record(&mut self, class: RowClass) {
        self.builder.end_block().expect("a set is small");
        self.classes.push(class);
        if self.classes.len() == RECORDS_PER_SET {
            self.end_set();
        }
    }

    fn end_set(&mut self) {
        let next = IdentityBuilder::new(&self.tenant, self.signal, None);
        let identity = std::mem::replace(&mut self.builder, next).finish();
        let mut identity = identity.expect("a set is small");
        identity.note_classes(std::mem::take(&mut self.classes).into_iter());
        // A block may have had a record several times, and each occurrence has an id of its own.
        let mut hasher = Hasher::new(&self.tenant, self.signal, None);
        let mut occurrences = AHashMap::new();
        let named = identity.parts.iter().filter(|it| it.shape == Shape::Named);
        let named = named.unique_by(|it| (it.id, it.rows.start)).map(|part| {
            let (Id { time, hash }, receipt) = identity.item(part);
            let hash = hasher.occurrence(hash, occurrences.entry(hash).or_default());
            (part.kind, (Id { time, hash }, receipt))
        });
        let named = Vec::from_iter(named);
        self.sets.push(Ids::from_fn(|kind| {
            let of_kind = named.iter().filter(|it| it.0 == kind);
            of_kind.map(|it| it.1).collect()
        }));
    }
}

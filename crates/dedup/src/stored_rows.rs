//! Works out ids from the rows of a data file, for a recovery that has lost their own. Only a record that
//! names itself gets its id back. Any other is known by its row (`equal_rows`).

use ahash::AHashMap;
use itertools::Itertools;
use stratum_model::{Log, Nanos, Origin, Signal, Span, Tenant, Value};

use crate::{
    Id, IdentityBuilder, Ids, RowClass, Shape,
    digest::Hasher,
    record_ids::{line, value_of},
};

/// Far fewer than a request may have ids.
const RECORDS_PER_SET: usize = 50_000;

/// Takes the rows in the order of their file.
pub struct StoredRowIds {
    tenant: Tenant,
    signal: Signal,
    builder: IdentityBuilder,
    /// Of each record in the builder.
    classes: Vec<RowClass>,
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

    pub fn finish(mut self) -> Vec<Ids> {
        self.end_set();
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

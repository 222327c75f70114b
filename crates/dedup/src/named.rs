//! Works out again the ids of stored records that name themselves, for a recovery that has lost them.

use stratum_model::{Log, Nanos, Origin, Signal, Span, Tenant, Value};

use crate::{IdentityBuilder, Ids, LegacyDigest, Shape, identity::line};

/// Far fewer than a request may have ids.
const RECORDS_PER_SET: usize = 50_000;

/// The ids that records get in a request without a key.
pub struct NamedIds {
    tenant: Tenant,
    signal: Signal,
    builder: IdentityBuilder,
    records: usize,
    sets: Vec<Ids>,
}

impl NamedIds {
    /// The attribute by which a log names itself.
    pub const UID_KEY: &str = crate::identity::UID_KEY;

    pub fn new(tenant: &Tenant, signal: Signal) -> Self {
        Self {
            tenant: tenant.clone(),
            signal,
            builder: IdentityBuilder::new(tenant, signal, None),
            records: 0,
            sets: Vec::new(),
        }
    }

    pub fn add_span(&mut self, origin: &Origin, span: &Span) {
        (self.builder).add_span(origin, span, LegacyDigest::default(), span.start, Ok(()));
        self.end_record();
    }

    /// `log` is as it is stored. That does not tell whether it stated its time or was given one, so it
    /// gets the id of either case that is possible, and that of a line of a file.
    pub fn add_log(&mut self, origin: &Origin, mut log: Log) {
        let time: Nanos = log.time;
        let may_be_given = log.observed_time.is_none_or(|it| it == time);
        for sent in [Some(time), may_be_given.then_some(0)]
            .into_iter()
            .flatten()
        {
            log.time = sent;
            (self.builder).add_log(origin, &log, LegacyDigest::default(), time, Ok(()));
            self.end_record();
        }
        log.time = time;
        (log.attributes).push((line::KEY.into(), Value::Array(vec![Value::Empty])));
        (self.builder).add_log(origin, &log, LegacyDigest::default(), time, Ok(()));
        self.end_record();
    }

    pub fn finish(mut self) -> Vec<Ids> {
        self.end_set();
        self.sets
    }

    fn end_record(&mut self) {
        self.builder.end_block().expect("a set is small");
        self.records += 1;
        if self.records.is_multiple_of(RECORDS_PER_SET) {
            self.end_set();
        }
    }

    fn end_set(&mut self) {
        let next = IdentityBuilder::new(&self.tenant, self.signal, None);
        let identity = std::mem::replace(&mut self.builder, next).finish();
        let identity = identity.expect("a set is small");
        self.sets.push(Ids::from_fn(|kind| {
            let parts = identity.parts.iter();
            let named = parts.filter(|it| it.kind == kind && it.shape == Shape::Named);
            named.map(|it| it.item(&identity.rows)).collect()
        }));
    }
}

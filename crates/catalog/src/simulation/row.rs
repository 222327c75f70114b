//! What is stored of one event, and when two such rows pass for equal.

use stratum_dedup::{Fingerprint, Fingerprinter, Ids, StoredRowIds};
use stratum_model::{Delivery, Log, Nanos, Origin, Signal, Tenant, Value};

use crate::Equality;

/// Rows of different events may be equal in all but `event`, which only the oracle reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Row {
    pub event: u64,
    pub time: Nanos,
    pub text: u64,
    pub has_uid: bool,
    pub delivery: Option<Delivery>,
    pub link: Option<u64>,
}

/// What a comparison sees of a row.
pub type Likeness = (Nanos, u64, bool, Option<Delivery>);

impl Row {
    /// It equals no row of another event.
    pub fn new(event: u64, time: Nanos) -> Self {
        Self {
            event,
            time,
            text: !event,
            has_uid: false,
            delivery: None,
            link: None,
        }
    }

    /// `None` if it is like no row.
    pub fn likeness(&self, by: Equality) -> Option<Likeness> {
        let delivery = self.delivery.filter(|_| by != Equality::Content);
        let likeness = (self.time, self.text, self.has_uid, delivery);
        (by != Equality::OnlyName || self.names_itself()).then_some(likeness)
    }

    pub fn fingerprint(&self, fingerprinter: &mut Fingerprinter) -> Fingerprint {
        let log = log(self.time, self.text, self.has_uid);
        (fingerprinter.log(&origin(), &log, self.delivery)).with_link(self.link)
    }

    /// Stands for the content hash of its tombstone.
    pub fn content(&self) -> u64 {
        (self.time as u64).rotate_left(32) ^ self.text ^ u64::from(self.has_uid) << 62
    }

    fn names_itself(&self) -> bool {
        self.has_uid && self.delivery.is_none()
    }
}

/// That of every log.
pub fn origin() -> Origin<'static> {
    Origin {
        resource: vec![("service.name".into(), "".into())],
        ..Origin::default()
    }
}

pub fn log(time: Nanos, text: u64, has_uid: bool) -> Log<'static> {
    let uid = has_uid.then(|| (StoredRowIds::UID_KEY.into(), "x".into()));
    Log {
        time,
        body: Value::Int(text as i64),
        attributes: Vec::from_iter(uid),
        ..Log::default()
    }
}

/// Those that follow from a file's `rows`.
pub fn ids_of(rows: Vec<Row>) -> Vec<Ids> {
    let mut ids = StoredRowIds::new(&Tenant::default(), Signal::Logs);
    for row in rows.iter().filter(|it| it.names_itself()) {
        ids.add_log(&origin(), log(row.time, row.text, true), Default::default());
    }
    ids.finish()
}

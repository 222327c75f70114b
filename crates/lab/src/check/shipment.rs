//! What a tenant of its own sends through each input, what its panels show, and what its backups hold.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::batch::Window;
use super::history::{Moment, Outcome};

/// The key of [`Caller::Teammate`](super::caller::Caller) reaches those that begin with `pay-`.
pub const SERVICES: [&str; 5] = ["pay-0", "pay-1", "cart-0", "cart-1", "mail"];

/// A search, and the records that it should find.
pub type Filter = (&'static str, fn(Record) -> bool);

pub const FILTERS: [Filter; 9] = [
    ("", |_| true),
    ("level:error", |it| it.is_error()),
    ("timeout", |it| it.timed_out()),
    ("level:error -timeout", |it| {
        it.is_error() && !it.timed_out()
    }),
    ("service:pay-0", |it| it.service() == "pay-0"),
    ("service:cart-1 shard:3", |it| {
        it.service() == "cart-1" && it.shard() == 3
    }),
    ("service:pay-1 *meou*", |it| {
        it.service() == "pay-1" && it.timed_out()
    }),
    ("service:cart-* timeout", |it| {
        it.service().starts_with("cart-") && it.timed_out()
    }),
    (r"service:cart-0 /order \d*7 /", |it| {
        it.service() == "cart-0" && it.of.input != Input::Spans && it.number % 10 == 7
    }),
];

/// Each has another kind of identity.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Input {
    /// OTLP logs with a `log.record.uid`, whose level and fields the node must parse.
    Unparsed,
    /// With an `Idempotency-Key`.
    Lines,
    /// Each document has an `_id`.
    Bulk,
    /// Each stream has certain times.
    Loki,
    Spans,
}

impl Input {
    pub const ALL: [Self; 5] = [
        Self::Unparsed,
        Self::Lines,
        Self::Bulk,
        Self::Loki,
        Self::Spans,
    ];
}

/// One request, from a host of its own, with records of every service.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shipment {
    pub id: u32,
    pub input: Input,
    pub start_ns: i64,
    pub step_ns: i64,
    pub records: u64,
    /// It is sent with the key that reaches only some of its services.
    pub is_forbidden: bool,
}

impl Shipment {
    pub fn host(&self) -> String {
        format!("h{}", self.id)
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        (0..self.records).map(|number| Record { of: self, number })
    }

    /// Those that its key may write.
    pub fn allowed(&self) -> impl Iterator<Item = Record<'_>> {
        (self.records()).filter(|it| !self.is_forbidden || it.service().starts_with("pay-"))
    }

    pub fn allowed_count(&self) -> u64 {
        self.allowed().count() as u64
    }
}

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub of: &'a Shipment,
    pub number: u64,
}

impl Record<'_> {
    pub fn uid(self) -> u64 {
        u64::from(self.of.id + 1) << 16 | self.number
    }

    /// Uneven, so that the times do not look like those of a clock that ticks.
    pub fn time_ns(self) -> i64 {
        let number = self.number as i64;
        self.of.start_ns + number * self.of.step_ns + number * number * 7919
    }

    /// No two spans of a run have the same.
    pub fn duration_ns(self) -> i64 {
        (self.uid() * 48_271 % 2_147_483_647) as i64
    }

    pub fn service(self) -> &'static str {
        SERVICES[self.number as usize % SERVICES.len()]
    }

    pub fn is_error(self) -> bool {
        self.uid().is_multiple_of(3)
    }

    pub fn level(self) -> &'static str {
        if self.is_error() { "ERROR" } else { "INFO" }
    }

    pub fn shard(self) -> u64 {
        self.uid() % 11
    }

    fn timed_out(self) -> bool {
        self.uid().is_multiple_of(7)
    }

    /// A log's body, or a span's name.
    pub fn text(self) -> String {
        let ending = if self.timed_out() { "timeout" } else { "paid" };
        let (level, number, shard) = (self.level(), self.number, self.shard());
        match self.of.input {
            Input::Spans => format!("charge {ending}"),
            _ => format!("{level} order {number} {ending} shard={shard}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum View {
    CountByService,
    CountByShard,
    ErrorsByService,
    ValuesOfService,
    Histogram,
    Newest,
    DurationByService,
    Slowest,
}

impl View {
    /// The last two are only for spans.
    pub const ALL: [Self; 8] = [
        Self::CountByService,
        Self::CountByShard,
        Self::ErrorsByService,
        Self::ValuesOfService,
        Self::Histogram,
        Self::Newest,
        Self::DurationByService,
        Self::Slowest,
    ];
    /// Of those that list rows.
    pub const ROWS_MAX: usize = 30;
}

/// There are few enough of these for each to be asked again and again, so that nodes share and reuse
/// their answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Panel {
    /// An index into [`FILTERS`].
    pub filter: usize,
    pub of_spans: bool,
    pub view: View,
    pub bounds: Bounds,
    pub round: bool,
    /// It is asked with the key that reaches only some services.
    pub is_limited: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Bounds {
    LastSeconds(i64),
    Between(Window),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Shipping {
    /// Recorded before the first try.
    Made {
        at: Moment,
        shipment: Shipment,
    },
    Tried {
        at: Moment,
        id: u32,
        outcome: Outcome,
    },
    /// Recorded before the first try.
    Purging {
        at: Moment,
        id: u32,
    },
    /// The purge was seen to be `removed`.
    Purged {
        at: Moment,
        id: u32,
    },
    Counted(Origin, Census),
    Shown(Origin, Showing),
    /// What a node on a finished backup held, after it had acked the `resent` shipments.
    Restored {
        backup: Range<Moment>,
        resent: Vec<u32>,
        census: Census,
    },
    /// A finished backup could not be served, or none could be made once the faults were over.
    Unrestorable(String),
}

/// The number of records of each host.
pub type Census = BTreeMap<String, u64>;

/// Where and when an answer was given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub node: usize,
    /// From before the snapshot was chosen.
    pub during: Range<Moment>,
    pub snapshot: u64,
    pub stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Showing {
    pub panel: Panel,
    /// As the answer gives it.
    pub window: Window,
    pub lines: Vec<(Group, u64)>,
}

/// What a line of an answer counts. A row counts itself, once.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    Named(String),
    /// A histogram's bar, by its start.
    Bar(i64),
    /// The time or duration by which it is sorted, and its host, service and text.
    Row(i64, [String; 3]),
}

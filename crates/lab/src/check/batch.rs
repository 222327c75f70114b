//! The records of one write request, as a function of a few numbers.
//!
//! A history keeps only those numbers, and the judge works out from them what any query must
//! return.

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub type BatchId = u32;
/// Nanoseconds since 1970.
pub type Window = Range<i64>;

pub const ALL_TIME: Window = 0..i64::MAX;
pub const SECOND_NS: i64 = 1_000_000_000;
/// A batch's times are its id plus multiples of this, so that "the newest N" has no ties.
pub const TICK_NS: i64 = 100_000;
/// Records whose numbers are equal modulo this share all their labels, so counts need no loop over
/// records.
pub const CLASSES: u32 = 12;
/// A trace takes `TRACE_RECORDS` records from each of `TRACE_BATCHES` batches in a row: logs and
/// spans, late and not.
const TRACE_BATCHES: u32 = 4;
pub const TRACE_RECORDS: u32 = 3;
/// The service, host and route of every loose batch. Its level is [`LOOSE_LEVEL`].
pub const LOOSE: &str = "loose";
pub const LOOSE_LEVEL: &str = "FATAL";
/// Words for counts to tell apart: in either order, in either case, and inside longer ones.
const ENDINGS: [&str; 9] = [
    "",
    ": card declined",
    ": declined card",
    ": card declinedagain",
    ", upstream Timeout after 7000001 ms",
    ", upstream timeouts after 7000002 ms",
    " (read_timeout on shard7)",
    " (read_timeout on shard77)",
    " — ошибка карты",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Signal {
    Logs,
    Spans,
}

/// What makes the server take two attempts for the same request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    Bytes,
    Key,
    TimelessKeyed,
    /// Every attempt is a request of its own.
    TimelessUnkeyed,
    /// Every attempt is a request of its own.
    KeyPerAttempt,
    /// Like `Bytes`, but sent in pieces that overlap, so it is whole only once the last is acked.
    Pieces,
    /// Every attempt is new: its blocks have at most 15 times, all whole milliseconds.
    Milliseconds,
    /// Stored once: each of its blocks has 16 times, all whole milliseconds.
    SixteenTimes,
    /// Every attempt is new: each of its blocks is one record several times over.
    OneRecordRepeated,
    /// Every attempt is new: each of its blocks is the same log, and then one with a fresh time.
    NewNeighbours,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Label {
    Service,
    Host,
    /// A log's level, or a span's status.
    Level,
    Route,
}

impl Label {
    pub const ALL: [Self; 4] = [Self::Service, Self::Host, Self::Level, Self::Route];

    pub fn values(self, signal: Signal) -> &'static [&'static str] {
        match (self, signal) {
            (Self::Service, _) => &[
                "api", "auth", "cards", "fraud", "ledger", "payouts", "refunds",
            ],
            (Self::Host, _) => &[
                "h0", "h1", "h2", "h3", "h4", "h5", "h6", "h7", "h8", "h9", "h10",
            ],
            (Self::Level, Signal::Logs) => &["INFO", "INFO", "DEBUG", "WARN", "ERROR"],
            (Self::Level, Signal::Spans) => &["UNSET", "UNSET", "OK", "OK", "ERROR"],
            (Self::Route, _) => &["/pay", "/refund", "/login"],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub id: BatchId,
    pub signal: Signal,
    pub identity: Identity,
    pub json: bool,
    pub records: u32,
    /// Further records, far older than any retention, which the server must reject.
    pub unstorable: u32,
    pub start_ns: i64,
    pub step_ns: i64,
    /// Its bodies end in one of [`ENDINGS`].
    #[serde(default)]
    pub has_endings: bool,
    /// It has one service and host, and is sent as one block, as by an SDK.
    #[serde(default)]
    pub has_one_resource: bool,
}

impl Batch {
    /// A loose batch has no known time or no known number of copies. It is logs, all alike, with
    /// labels of their own, so that it blurs no other answer.
    pub fn is_loose(&self) -> bool {
        !matches!(
            self.identity,
            Identity::Bytes | Identity::Key | Identity::Pieces
        )
    }

    pub fn time_ns(&self, n: u32) -> i64 {
        self.start_ns + i64::from(n) * self.step_ns
    }

    pub fn window(&self) -> Window {
        self.start_ns..self.time_ns(self.records - 1) + 1
    }

    /// The numbers of the records inside `window`.
    pub fn within(&self, window: &Window) -> Range<u32> {
        let first_from = |time: i64| {
            let steps = ((time - self.start_ns).max(0) as u64).div_ceil(self.step_ns as u64);
            steps.min(self.records.into()) as u32
        };
        first_from(window.start)..first_from(window.end)
    }

    pub fn label(&self, label: Label, n: u32) -> &'static str {
        if self.is_loose() {
            return if label == Label::Level {
                LOOSE_LEVEL
            } else {
                LOOSE
            };
        }
        let values = label.values(self.signal);
        let is_fixed = self.has_one_resource && matches!(label, Label::Service | Label::Host);
        let n = if is_fixed { 0 } else { n };
        values[mix(self.id, n % CLASSES + CLASSES * label as u32) as usize % values.len()]
    }

    /// A number that stands for the record in checksums.
    pub fn mark(&self, n: u32) -> u64 {
        mix(self.id, n) >> 44
    }

    /// Occurs in this record and no other.
    pub fn token(&self, n: u32) -> String {
        format!("pay{}x{n}", self.id)
    }

    pub fn body(&self, n: u32) -> String {
        let (token, mark, ending) = (self.token(n), self.mark(n), self.ending(n));
        format!("charge {token} settled for {mark}{ending}")
    }

    /// Like a label, it is the same for a whole class.
    pub fn ending(&self, n: u32) -> &'static str {
        let draw = mix(self.id, n % CLASSES + CLASSES * Label::ALL.len() as u32);
        if self.has_endings {
            ENDINGS[draw as usize % ENDINGS.len()]
        } else {
            ""
        }
    }

    pub fn operation(&self, n: u32) -> String {
        format!("POST {}", self.label(Label::Route, n))
    }

    pub fn duration_us(&self, n: u32) -> u64 {
        self.mark(n) + 1
    }

    pub fn trace(&self, n: u32) -> Trace {
        Trace {
            group: self.id / TRACE_BATCHES,
            number: n / TRACE_RECORDS,
        }
    }

    pub fn span_id(&self, n: u32) -> [u8; 8] {
        (u64::from(self.id + 1) << 32 | u64::from(n)).to_be_bytes()
    }

    /// The numbers of the records that belong to `trace`.
    pub fn part_of(&self, trace: Trace) -> Range<u32> {
        let first = trace.number * TRACE_RECORDS;
        if trace.batches().contains(&self.id) {
            first..self.records.min(first + TRACE_RECORDS)
        } else {
            0..0
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Trace {
    group: u32,
    number: u32,
}

impl Trace {
    pub fn id(self) -> [u8; 16] {
        let half = mix(self.group + 1, self.number);
        (u128::from(half | 1 << 63) << 64 | u128::from(half.rotate_left(17))).to_be_bytes()
    }

    pub fn batches(self) -> Range<BatchId> {
        self.group * TRACE_BATCHES..(self.group + 1) * TRACE_BATCHES
    }
}

/// SplitMix64's finaliser. It is written out because old histories must keep their meaning.
fn mix(high: u32, low: u32) -> u64 {
    let mut x = u64::from(high) << 32 | u64::from(low);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

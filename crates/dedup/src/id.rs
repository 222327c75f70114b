//! What an id is, whatever it names.

use stratum_model::{Nanos, TimeRange};
use stratum_wire::{Error, convert};

/// Names a request, a block or a few records. It follows from what the client sent, never from a
/// node, its clock or the retention.
///
/// The time comes first in the order, so that the ids of fresh data lie together, and looking them
/// up touches little of what is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(Rust, packed(8))]
pub struct Id {
    /// From the newest time that the records state. If they state none it is negative.
    pub time: i64,
    /// Cryptographic, and keyed by the tenant, so that nobody can make two records share one.
    pub hash: u128,
}
// The upper half of the hash comes first, since a legacy id has only that.
convert!(
    Id as (i64, u64, u64),
    |id| (id.time, (id.hash >> 64) as u64, id.hash as u64),
    |(time, upper, lower)| Ok(Id {
        time,
        hash: u128::from(upper) << 64 | u128::from(lower)
    })
);

impl Id {
    /// Times in the ids of blocks and records count units of 2^26 ns, or 67 ms. Many ids then share
    /// one, which is stored once.
    const COARSE_TIME_SHIFT: u32 = 26;

    pub(crate) fn new(kind: IdKind, newest: Nanos, hash: u128) -> Self {
        let time = match kind {
            IdKind::Request => newest,
            IdKind::Block | IdKind::Record => newest >> Self::COARSE_TIME_SHIFT,
        };
        Self { time, hash }
    }

    /// For records that state no time. Ids with the same `neighbourhood` lie together.
    pub(crate) fn timeless(neighbourhood: u64, hash: u128) -> Self {
        let time = (neighbourhood >> 1) as i64 | i64::MIN;
        Self { time, hash }
    }

    pub(crate) fn is_timeless(self) -> bool {
        self.time < 0
    }

    /// Whether it is of 64 bits, as early stores of format 3 have them. Such ids are kept until they
    /// expire, and never asked about.
    pub(crate) fn is_legacy(self) -> bool {
        (64..128).contains(&{ self.hash }.trailing_zeros())
    }

    /// The newest row under an id of the kind [`IdKind::Record`] has one of these.
    pub(crate) fn coarse_times(self) -> TimeRange {
        TimeRange {
            min: self.time.saturating_mul(1 << Self::COARSE_TIME_SHIFT),
            max: self.coarse_time_end(),
        }
    }

    /// No row under an id of the kind [`IdKind::Record`] is newer.
    pub fn coarse_time_end(self) -> Nanos {
        let unit = 1 << Self::COARSE_TIME_SHIFT;
        self.time.saturating_mul(unit).saturating_add(unit - 1)
    }
}

/// Which set an id is kept in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum IdKind {
    /// A whole request. It has a receipt.
    #[default]
    Request,
    /// Records of one resource that travel together, such as one `ResourceLogs`. It has a receipt.
    /// So the ids of records that state no time are kept here too, since only a receipt can tell
    /// when their rows expire.
    Block,
    /// One span, one log with a `log.record.uid`, or a pair of neighbouring logs. These are the
    /// most numerous, and have no receipt: the id's own time tells when they expire.
    Record,
}
convert!(IdKind as u32, |kind| kind.number(), IdKind::from_number);

impl IdKind {
    pub const ALL: [Self; 3] = [Self::Request, Self::Block, Self::Record];

    /// As it is stored.
    pub(crate) fn number(self) -> u32 {
        match self {
            Self::Request => 0,
            Self::Record => 2,
            Self::Block => 3,
        }
    }

    /// 1 stood for legacy blocks, which had no receipts.
    pub(crate) fn from_number(number: u32) -> Result<Self, Error> {
        match number {
            0 => Ok(Self::Request),
            1 | 2 => Ok(Self::Record),
            3 => Ok(Self::Block),
            _ => Err(Error::TooNew("IdKind")),
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Request => "request",
            Self::Block => "block",
            Self::Record => "record",
        }
    }

    pub fn has_receipts(self) -> bool {
        self != Self::Record
    }
}

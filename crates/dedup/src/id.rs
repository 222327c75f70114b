//! What an id is, whatever it names.

use stratum_model::{Nanos, Rejections};
use stratum_wire::{enumeration, message};

/// Names a request, a block or a few records. It follows from what the client sent, never from a
/// node or its clock.
///
/// 64 bits of hash are enough because two ids are equal only if their times are too. The time comes
/// first in the order, so that the ids of fresh data lie together, and looking them up touches
/// little of what is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id {
    /// From the newest time that the records state. If they state none it is negative, and holds
    /// more of the hash.
    pub time: i64,
    /// Cryptographic, and keyed by the tenant, so that no tenant can make another's records look
    /// like a retry.
    pub hash: u64,
}
message!(Id { 1 time, 2 hash });

impl Id {
    /// Times in the ids of blocks and records count units of 2^26 ns, or 67 ms. Many ids then share
    /// one, which is stored once. At 200,000 blocks a second, two blocks get one id less than once
    /// a century.
    const COARSE_TIME_SHIFT: u32 = 26;

    pub(crate) fn new(kind: IdKind, newest: Option<Nanos>, hash: u128) -> Self {
        let shift = if kind == IdKind::Request {
            0
        } else {
            Self::COARSE_TIME_SHIFT
        };
        Self {
            time: newest.map_or((hash >> 64) as i64 | i64::MIN, |newest| newest >> shift),
            hash: hash as u64,
        }
    }

    /// One integer that is ordered as ids are, and sorts without branches.
    pub(crate) fn to_key(self) -> i128 {
        i128::from(self.time) << 64 | i128::from(self.hash)
    }

    pub(crate) fn from_key(key: i128) -> Self {
        Self {
            time: (key >> 64) as i64,
            hash: key as u64,
        }
    }
}

/// What an id names, which decides how long it is kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum IdKind {
    /// A whole request. Kept for as long as any of its rows.
    #[default]
    Request,
    /// Records of one source that travel together, such as one `ResourceLogs`. Kept for an hour.
    Block,
    /// One span, one log with a `log.record.uid`, or a pair of neighbouring logs. Kept for five
    /// minutes.
    Record,
}
enumeration!(IdKind { 0 Request, 1 Block, 2 Record });

impl IdKind {
    pub const ALL: [Self; 3] = [Self::Request, Self::Block, Self::Record];

    pub fn name(self) -> &'static str {
        match self {
            Self::Request => "request",
            Self::Block => "block",
            Self::Record => "record",
        }
    }
}

/// What is kept with the id of a stored request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// The time of its newest row, stated or stamped on arrival. The id is kept until that is gone
    /// for good.
    pub newest_row: Nanos,
    /// Which records are too old or too new changes with time, so a retry is told the verdict of
    /// the attempt that was stored, and not its own.
    pub rejections: Rejections,
}
message!(Receipt { 1 newest_row, 2 rejections });

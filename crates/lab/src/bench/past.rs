//! A past that is in the store without having been sent to it, as `stratum-past` makes one.
//!
//! Its indexes, rollups and summaries are real, but nearly all of its data files exist only in the
//! catalog. So the crowd counts over all of it, looks for old traces in its few planted files, and
//! asks for other rows only of the real minutes. A query that opens any other file fails.

use crate::kestrel::{Dice, Stream};

/// What the crowd and the oracle must know of it.
#[derive(Clone, Debug)]
pub struct Past {
    /// Nanoseconds since 1970.
    pub start: i64,
    /// Traffic that is counted many times, and whose rows are nowhere.
    pub sample: Vec<Repeated>,
    /// Traffic whose rows are stored too.
    pub planted: Vec<Stream>,
}

/// A stream that is in the store once for each shift, so many nanoseconds later.
#[derive(Clone, Debug)]
pub struct Repeated {
    pub stream: Stream,
    /// Its records from before this time, unshifted, are left out.
    pub since: i64,
    pub shifts: Vec<i64>,
}

impl Repeated {
    /// As it was sent.
    pub fn once(stream: Stream) -> Self {
        Self {
            stream,
            since: i64::MIN,
            shifts: vec![0],
        }
    }
}

impl Past {
    /// The stream that is last repeated before `time`, and one of its slices.
    pub(super) fn seen_at(&self, time: i64, dice: &mut Dice) -> (&Stream, u64) {
        let latest_start = |it: &&Repeated| {
            let starts = it.shifts.iter().map(|shift| it.stream.start + shift);
            starts.filter(|start| *start <= time).max()
        };
        let latest = self.sample.iter().max_by_key(latest_start);
        let stream = &latest.expect("a past has a sample").stream;
        (stream, dice.below(stream.slices()))
    }
}

//! A few thousand postings, field by field, so that each field compresses by its own statistics.

use stratum_model::{DAY, Extent, SECOND};
use stratum_wire::message;

use super::posting::Posting;
use crate::{
    Key,
    error::Damage,
    sealed::{self, Packed},
};

/// Where one block of an index is, and the key that its others count from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexBlock {
    pub(super) first_key: Key,
    pub extent: Extent,
}

struct Block {
    /// For each distinct key: how far it is from the one before, and how many postings it has.
    key_steps: Packed,
    counts: Packed,
    /// For each posting. Those of one key are mostly in the same second, so all but its first are
    /// relative.
    services: Packed,
    starts: Packed,
    start_steps: Packed,
    lengths: Packed,
}
message!(Block { 1 key_steps, 2 counts, 3 services, 4 starts, 5 start_steps, 6 lengths });

pub(super) fn encode(postings: &[Posting]) -> Vec<u8> {
    let by_key = || postings.chunk_by(|a, b| a.key == b.key);
    let keys = std::iter::once(postings[0].key).chain(by_key().map(|same| same[0].key));
    let start_step = |pair: &[Posting]| {
        let step = i64::from(pair[1].first) - i64::from(pair[0].first);
        (step << 1 ^ step >> 63) as u64
    };
    let block = Block {
        key_steps: Packed::new(
            by_key()
                .zip(keys)
                .map(|(same, before)| same[0].key.0 - before.0),
        ),
        counts: Packed::new(by_key().map(|same| same.len() as u64)),
        services: Packed::new(postings.iter().map(|posting| posting.service.into())),
        starts: Packed::new(by_key().map(|same| same[0].first.into())),
        start_steps: Packed::new(by_key().flat_map(|same| same.windows(2)).map(start_step)),
        lengths: Packed::new(
            postings
                .iter()
                .map(|posting| (posting.last - posting.first).into()),
        ),
    };
    stratum_wire::encode(&block)
}

impl IndexBlock {
    /// The postings of the keys that `is_wanted`, in order.
    pub(super) fn decode(
        self,
        bytes: &[u8],
        service_count: usize,
        is_wanted: impl Fn(Key) -> bool,
    ) -> Result<Vec<Posting>, Damage> {
        let block: Block = sealed::decode(bytes)?;
        let mut keys = block.key_steps.unpack()?;
        let mut key = self.first_key.0;
        for step in &mut keys {
            key = key
                .checked_add(*step)
                .filter(|key| key >> Key::BITS == 0)
                .ok_or_else(|| Damage::new("a key is out of range"))?;
            *step = key;
        }
        // Nearly every look-up ends here.
        if !keys.iter().any(|&key| is_wanted(Key(key))) {
            return Ok(Vec::new());
        }

        let (counts, starts) = (block.counts.unpack()?, block.starts.unpack()?);
        Damage::check(
            counts.len() == keys.len() && starts.len() == keys.len(),
            "an index block's fields differ in length",
        )?;
        let mut rest = block
            .services
            .unpack()?
            .into_iter()
            .zip(block.lengths.unpack()?);
        let mut start_steps = block.start_steps.unpack()?.into_iter();
        let mut postings = Vec::new();
        let short = || Damage::new("an index block is short");
        for ((key, count), mut first) in keys.into_iter().map(Key).zip(counts).zip(starts) {
            for position in 0..count {
                if position > 0 {
                    let step = start_steps.next().ok_or_else(short)?;
                    first = first.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
                }
                let (service, length) = rest.next().ok_or_else(short)?;
                let last = first.saturating_add(length);
                Damage::check(
                    service < service_count as u64 && last < (DAY / SECOND) as u64,
                    "a posting is absurd",
                )?;
                if is_wanted(key) {
                    postings.push(Posting {
                        key,
                        service: service as u32,
                        first: first as u32,
                        last: last as u32,
                    });
                }
            }
        }
        Ok(postings)
    }
}

//! Many traces in few bytes, for a scan that may pass more rows than it needs. Small enough to send
//! to a peer.
//!
//! A bloom filter that keeps each trace in one word. A join tests every span of its window against
//! it, and Parquet's filter, which spreads a key over eight, was then a quarter of a node's work.

use bytes::Bytes;
use stratum_model::{Digest, TraceId};
use xxhash_rust::xxh3::xxh3_64;

/// A trace that is not in it then passes about once in 500 times.
const TRACES_PER_WORD_MAX: usize = 3;
const WORDS_MAX: usize = 1 << 20;

pub struct TraceBloom {
    /// Of the bytes, by the node that made it. Whatever goes by this name passes the same traces.
    pub name: Digest,
    pub bytes: Bytes,
}

impl TraceBloom {
    /// With this many, the false-positive rate is 1 in 75.
    pub const COUNT_MAX: usize = 6_000_000;

    pub fn of(traces: impl ExactSizeIterator<Item = TraceId>) -> Self {
        let mut words = vec![0; (traces.len() / TRACES_PER_WORD_MAX + 1).min(WORDS_MAX)];
        for trace in traces {
            let (word, bits) = place(trace, words.len());
            words[word] |= bits;
        }
        let bytes: Bytes = words.into_iter().flat_map(u64::to_le_bytes).collect();
        let name = Digest::of(&bytes);
        Self { name, bytes }
    }

    /// A filter without words rules nothing out.
    pub fn may_contain(&self, trace: TraceId) -> bool {
        let (words, _) = self.bytes.as_chunks();
        let (word, bits) = place(trace, words.len());
        words
            .get(word)
            .is_none_or(|&word| u64::from_le_bytes(word) & bits == bits)
    }
}

/// One of the words, and four of its bits.
fn place(trace: TraceId, words: usize) -> (usize, u64) {
    let hash = xxh3_64(&trace.0);
    let bits = (0..4).fold(0, |bits, at| bits | 1 << (hash >> (6 * at) & 63));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_every_member_and_few_false_positives() {
        let trace = |number: u32| TraceId(u128::from(number).to_be_bytes());
        for members in [0, 1, 5, 100_000] {
            let traces = TraceBloom::of((0..members).map(trace));
            assert!((0..members).all(|number| traces.may_contain(trace(number))));
            let false_positives = (members..members + 100_000)
                .filter(|&number| traces.may_contain(trace(number)))
                .count();
            assert!(
                false_positives < 300,
                "{false_positives} passed among {members}"
            );
        }
    }
}

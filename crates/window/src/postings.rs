//! Each word's postings, which are most of a block, as the gaps between their positions.
//!
//! A posting takes one of four lengths. From its lowest bit up it has:
//!
//! ```text
//! length (2 bits) | has a separator (1) | separator (9), if it differs from the last posting's | gap
//! ```
//!
//! Unlike a varint, that is written and read without a branch.

use stratum_format::sentences::SEPARATOR_BITS;

use crate::lists::Lists;

/// A posting is a position above a separator's code.
pub(crate) const SEPARATOR_MASK: u32 = (1 << SEPARATOR_BITS) - 1;
/// What each list starts from.
const BEFORE_FIRST: u32 = b' ' as u32;
const LENGTHS: [usize; 4] = [1, 2, 3, 5];

pub(crate) struct Postings {
    /// With room to load eight at the last posting.
    bytes: Vec<u8>,
    /// One more than there are words.
    starts: Vec<u32>,
}

impl Postings {
    /// Takes a list for each of so many `words`, in the order of its positions.
    pub fn new(words: usize, lists: &Lists<u32>) -> Self {
        let (mut bytes, mut starts, mut end) = (vec![0; 8], Vec::with_capacity(words + 1), 0);
        for word in 0..words {
            starts.push(end as u32);
            bytes.resize(
                bytes
                    .len()
                    .max(end + LENGTHS[3] * lists.get(word).len() + 8),
                0,
            );
            let mut last = BEFORE_FIRST;
            for &posting in lists.get(word) {
                let step = u64::from(posting - (last & !SEPARATOR_MASK));
                let is_same = u32::from((posting ^ last) & SEPARATOR_MASK == 0);
                let code = (step >> (is_same * SEPARATOR_BITS)) << 3 | u64::from(1 - is_same) << 2;
                let length = ((code | 1).ilog2() / 8).min(3);
                bytes[end..end + 8].copy_from_slice(&(code | u64::from(length)).to_le_bytes());
                (last, end) = (posting, end + LENGTHS[length as usize]);
            }
        }
        starts.push(end as u32);
        Self {
            bytes: bytes[..end + 8].into(),
            starts,
        }
    }

    pub fn of(&self, word: usize) -> Vec<u32> {
        let (mut at, end) = (self.starts[word] as usize, self.starts[word + 1] as usize);
        let (mut postings, mut posting) = (Vec::with_capacity(end - at), BEFORE_FIRST);
        while at < end {
            let code = u64::from_le_bytes(*self.bytes[at..].first_chunk().expect("it has room"));
            let length = LENGTHS[code as usize % 4];
            let step = ((code & ((1 << (8 * length)) - 1)) >> 3) as u32;
            let has_separator = (code as u32 >> 2) & 1;
            posting &= !(has_separator * SEPARATOR_MASK);
            posting += step << ((1 - has_separator) * SEPARATOR_BITS);
            postings.push(posting);
            at += length;
        }
        postings
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.starts[..])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn postings_come_back_whatever_their_gaps(
            separators in prop::collection::btree_map(
                (0..1u32 << 22, 0..22).prop_map(|(position, shift)| position >> shift),
                prop_oneof![Just(BEFORE_FIRST), 0..=SEPARATOR_MASK],
                0..40,
            ),
        ) {
            let postings = separators.iter().map(|(at, separator)| at << SEPARATOR_BITS | separator);
            let lists = Lists::new(3, postings.map(|it| (it % 3, it)));
            let encoded = Postings::new(3, &lists);
            for word in 0..3 {
                prop_assert_eq!(encoded.of(word), lists.get(word));
            }
        }
    }
}

//! Each word's postings, which are most of a block, as the gaps between their positions.
//!
//! A posting takes one of four lengths. From its lowest bit up it has:
//!
//! ```text
//! length (2 bits) | has a separator (1) | separator (9), if it differs from the last posting's | gap
//! ```
//!
//! Unlike a varint, that is written and read without a branch. A long list has *skips*, from which it can
//! be read on.

use std::ops::Range;

use stratum_format::sentences::SEPARATOR_BITS;

use crate::lists::{Lists, gallop};

/// A posting is a position above a separator's code.
pub(crate) const SEPARATOR_MASK: u32 = (1 << SEPARATOR_BITS) - 1;
/// What each list starts from.
const BEFORE_FIRST: u32 = b' ' as u32;
const POSTINGS_PER_SKIP: usize = 64;
const LENGTHS: [usize; 4] = [1, 2, 3, 5];

pub(crate) struct Postings {
    /// With room to load eight at the last posting.
    bytes: Vec<u8>,
    /// One more than there are words.
    starts: Vec<u32>,
    /// In the order of the bytes.
    skips: Vec<Skip>,
}

/// A place in a list.
#[derive(Clone, Copy)]
struct Skip {
    byte: u32,
    /// The posting before it.
    last: u32,
}

impl Postings {
    /// Takes a list for each of so many `words`, in the order of its positions.
    pub fn new(words: usize, lists: &Lists<u32>) -> Self {
        let (mut bytes, mut starts, mut end) = (vec![0; 8], Vec::with_capacity(words + 1), 0);
        // Most take two or three.
        bytes.reserve(LENGTHS[2] * lists.item_count());
        let mut skips = Vec::new();
        for word in 0..words {
            starts.push(end as u32);
            bytes.resize(
                bytes
                    .len()
                    .max(end + LENGTHS[3] * lists.get(word).len() + 8),
                0,
            );
            let mut last = BEFORE_FIRST;
            for (number, &posting) in lists.get(word).iter().enumerate() {
                if number > 0 && number % POSTINGS_PER_SKIP == 0 {
                    skips.push(Skip {
                        byte: end as u32,
                        last,
                    });
                }
                let step = u64::from(posting - (last & !SEPARATOR_MASK));
                let is_same = u32::from((posting ^ last) & SEPARATOR_MASK == 0);
                let code = (step >> (is_same * SEPARATOR_BITS)) << 3 | u64::from(1 - is_same) << 2;
                let length = ((code | 1).ilog2() / 8).min(3);
                bytes[end..end + 8].copy_from_slice(&(code | u64::from(length)).to_le_bytes());
                (last, end) = (posting, end + LENGTHS[length as usize]);
            }
        }
        starts.push(end as u32);
        skips.shrink_to_fit();
        Self {
            bytes: bytes[..end + 8].into(),
            starts,
            skips,
        }
    }

    pub fn of(&self, word: usize) -> Vec<u32> {
        let (byte, end) = (self.starts[word], self.starts[word + 1]);
        let mut postings = Vec::with_capacity((end - byte) as usize);
        self.read(
            Skip {
                byte,
                last: BEFORE_FIRST,
            },
            end,
            &mut postings,
        );
        postings
    }

    /// Those at the `positions`, which are in order, and some others.
    pub fn around(&self, word: usize, positions: &[Range<u32>]) -> Vec<u32> {
        let (byte, end) = (self.starts[word], self.starts[word + 1]);
        let skips = &self.skips[self.skips.partition_point(|it| it.byte < byte)..];
        let mut skips = &skips[..gallop(skips, |it| it.byte < end)];
        let (mut next, mut postings) = (
            Skip {
                byte,
                last: BEFORE_FIRST,
            },
            Vec::new(),
        );
        for wanted in positions {
            let before = |position| gallop(skips, |it| it.last >> SEPARATOR_BITS < position);
            let (passed, within) = (before(wanted.start), before(wanted.end - 1));
            let has_read = |it: &u32| it >> SEPARATOR_BITS >= wanted.end - 1;
            if postings.last().is_some_and(has_read) {
                continue;
            }
            let from = skips[..passed].last().copied().unwrap_or(next);
            let Some(&stop) = skips.get(within) else {
                self.read(from, end, &mut postings);
                break;
            };
            self.read(from, stop.byte, &mut postings);
            (next, skips) = (stop, &skips[within + 1..]);
        }
        postings
    }

    fn read(&self, from: Skip, end: u32, postings: &mut Vec<u32>) {
        let (mut at, end, mut posting) = (from.byte as usize, end as usize, from.last);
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
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.starts[..]) + size_of_val(&self.skips[..])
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

        #[test]
        fn skipping_misses_no_wanted_posting_and_repeats_none(
            positions in prop::collection::btree_set(0..3000u32, 0..1500),
            bounds in prop::collection::btree_set(0..3100u32, 0..12),
        ) {
            let postings = positions.iter().map(|at| (at % 3 / 2, (at << SEPARATOR_BITS) | (at % 5)));
            let lists = Lists::new(2, postings);
            let encoded = Postings::new(2, &lists);
            let bounds = Vec::from_iter(bounds);
            let wanted = Vec::from_iter(bounds.as_chunks().0.iter().map(|&[start, end]| start..end));
            let is_wanted = |it: &u32| wanted.iter().any(|range| range.contains(&(it >> SEPARATOR_BITS)));
            for word in 0..2 {
                let found = encoded.around(word, &wanted);
                prop_assert!(found.is_sorted_by(|a, b| a < b));
                prop_assert!(found.iter().all(|it| lists.get(word).contains(it)));
                let [found, all] = [&found[..], lists.get(word)].map(|it| Vec::from_iter(it.iter().copied().filter(is_wanted)));
                prop_assert_eq!(found, all);
            }
        }
    }
}

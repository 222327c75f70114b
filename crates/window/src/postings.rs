//! Each word's postings, as varints of the gaps between their positions.
//!
//! They are most of a block. A word mostly follows the same separator as it last did, so a gap's lowest bit
//! says whether another one comes after it.

use prost::encoding::{decode_varint, encode_varint};

use crate::{lists::Lists, sentences::SEPARATOR_BITS};

/// A posting is a position above a separator's code.
pub(crate) const SEPARATOR_MASK: u32 = (1 << SEPARATOR_BITS) - 1;
/// What each list starts from.
const BEFORE_FIRST: u32 = b' ' as u32;

pub(crate) struct Postings {
    bytes: Vec<u8>,
    /// One more than there are words.
    starts: Vec<u32>,
}

impl Postings {
    /// Takes a list for each of so many `words`, in the order of its positions.
    pub fn new(words: usize, lists: &Lists<u32>) -> Self {
        let (mut bytes, mut starts) = (Vec::new(), Vec::with_capacity(words + 1));
        for word in 0..words {
            starts.push(bytes.len() as u32);
            let mut last = BEFORE_FIRST;
            for &posting in lists.get(word) {
                let gap = (posting >> SEPARATOR_BITS) - (last >> SEPARATOR_BITS);
                let has_separator = (posting ^ last) & SEPARATOR_MASK != 0;
                encode_varint((gap << 1 | u32::from(has_separator)).into(), &mut bytes);
                if has_separator {
                    encode_varint((posting & SEPARATOR_MASK).into(), &mut bytes);
                }
                last = posting;
            }
        }
        starts.push(bytes.len() as u32);
        bytes.shrink_to_fit();
        Self { bytes, starts }
    }

    pub fn of(&self, word: usize) -> Vec<u32> {
        let mut rest = &self.bytes[self.starts[word] as usize..self.starts[word + 1] as usize];
        let (mut postings, mut posting) = (Vec::with_capacity(rest.len()), BEFORE_FIRST);
        let next = |rest: &mut &[u8]| decode_varint(rest).expect("it was encoded here") as u32;
        while !rest.is_empty() {
            let gap = next(&mut rest);
            posting += gap >> 1 << SEPARATOR_BITS;
            if gap & 1 == 1 {
                posting = posting & !SEPARATOR_MASK | next(&mut rest);
            }
            postings.push(posting);
        }
        postings
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.starts[..])
    }
}

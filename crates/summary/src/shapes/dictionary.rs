//! Texts, each with some numbers: templates with their stamps, fields' values, or labels.
//!
//! They are stored in order and in blocks, each text as the length that it shares with the one
//! before, and the rest.

use std::ops::Range;

use bytes::Bytes;
use stratum_format::derived::{Damage, Packed, compress, decode, decompress};

use crate::{interner::Arena, text::Hidden};

/// Before it is compressed, and without what is shared.
const BLOCK_BYTES: usize = 256 << 10;
/// Far above what is written, so that damaged bytes cannot ask for all the memory.
const SUFFIX_BYTES_MAX: u64 = 64 << 20;
const TEXT_BYTES_MAX: usize = 4 << 30;

#[derive(Clone, Default)]
pub(crate) struct Dictionary {
    pub texts: Arena<u8>,
    pub numbers: Arena<u32>,
    /// For templates, as far as it is known.
    hidden: Vec<Hidden>,
}

struct Stored {
    shared_lengths: Packed,
    suffix_lengths: Packed,
    suffixes: Bytes,
    number_counts: Packed,
    numbers: Packed,
    /// `None` in older summaries.
    hidden: Option<Packed>,
}

stratum_wire::message!(Stored {
    1 shared_lengths, 2 suffix_lengths, 3 suffixes, 4 number_counts, 5 numbers, 6 hidden
});

impl Dictionary {
    pub fn len(&self) -> u32 {
        self.texts.len()
    }

    pub fn push(&mut self, text: &[u8], numbers: &[u32]) -> u32 {
        self.numbers.push(numbers);
        self.texts.push(text)
    }

    pub fn push_template(&mut self, text: &[u8], stamps: &[u32], hidden: Hidden) -> u32 {
        if hidden != Hidden::UNKNOWN {
            self.hidden.resize(self.len() as usize, Hidden::UNKNOWN);
            self.hidden.push(hidden);
        }
        self.push(text, stamps)
    }

    pub fn hidden(&self, number: u32) -> Hidden {
        *self.hidden.get(number as usize).unwrap_or(&Hidden::UNKNOWN)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u32])> {
        self.texts.iter().zip(self.numbers.iter())
    }

    pub fn memory_bytes(&self) -> usize {
        self.texts.items().len() + self.numbers.items().len() * 4 + self.len() as usize * 16
    }

    pub fn encode(&self) -> Vec<Bytes> {
        let (mut blocks, mut start) = (Vec::new(), 0);
        while start < self.len() {
            let (mut shared, mut suffixes, mut last) = (Vec::new(), Vec::new(), &[][..]);
            let (mut end, mut number_bytes) = (start, 0);
            while end < self.len() && suffixes.len() + number_bytes < BLOCK_BYTES {
                let text = self.texts.get(end);
                shared.push(shared_length(text, last));
                suffixes.extend(&text[shared[shared.len() - 1]..]);
                number_bytes += 1 + self.numbers.get(end).len();
                (last, end) = (text, end + 1);
            }
            blocks.push(self.encode_block(start..end, &shared, &suffixes));
            start = end;
        }
        blocks
    }

    fn encode_block(&self, range: Range<u32>, shared: &[usize], suffixes: &[u8]) -> Bytes {
        let numbers = || range.clone().map(|at| self.numbers.get(at));
        let lengths = range.clone().map(|at| self.texts.get(at).len());
        let stored = Stored {
            shared_lengths: Packed::new(shared.iter().map(|&it| it as u64)),
            suffix_lengths: Packed::new(lengths.zip(shared).map(|(all, it)| (all - it) as u64)),
            suffixes: compress(suffixes).into(),
            number_counts: Packed::new(numbers().map(|it| it.len() as u64)),
            numbers: Packed::new(numbers().flatten().map(|&it| it.into())),
            hidden: (!self.hidden.is_empty())
                .then(|| Packed::new(range.clone().map(|at| self.hidden(at).0.into()))),
        };
        stratum_wire::encode(&stored).into()
    }

    /// Appends the entries of a block.
    pub fn append(&mut self, block: &[u8]) -> Result<(), Damage> {
        let mut fits = true;
        Block::decode(block, true)?.visit(
            |Visited {
                 text,
                 numbers,
                 hidden,
                 ..
             }| {
                fits &= self.texts.items().len() + text.len() <= TEXT_BYTES_MAX;
                if fits {
                    self.push_template(text, numbers, hidden);
                }
            },
        )?;
        Damage::check(fits, "a dictionary is absurdly large")
    }
}

/// Some entries, decompressed.
pub(super) struct Block {
    pub suffixes: Vec<u8>,
    shared_lengths: Vec<u32>,
    suffix_lengths: Vec<u32>,
    number_counts: Vec<u32>,
    numbers: Vec<u32>,
    hidden: Vec<u32>,
}

/// One entry.
pub(super) struct Visited<'a> {
    pub text: &'a [u8],
    /// The length that it shares with the one before.
    pub shared: usize,
    pub numbers: &'a [u32],
    pub hidden: Hidden,
}

impl Block {
    pub fn decode(bytes: &[u8], with_numbers: bool) -> Result<Self, Damage> {
        let stored: Stored = decode(bytes)?;
        let shared_lengths = stored.shared_lengths.unpack_narrow()?;
        let (number_counts, numbers) = match with_numbers {
            true => (
                stored.number_counts.unpack_narrow()?,
                stored.numbers.unpack_narrow()?,
            ),
            false => (vec![0; shared_lengths.len()], Vec::new()),
        };
        let hidden = stored.hidden.filter(|_| with_numbers);
        Ok(Self {
            hidden: hidden.map_or(Ok(Vec::new()), |it| it.unpack_narrow())?,
            suffixes: decompress(&stored.suffixes, SUFFIX_BYTES_MAX)?,
            suffix_lengths: stored.suffix_lengths.unpack_narrow()?,
            shared_lengths,
            number_counts,
            numbers,
        })
    }

    pub fn len(&self) -> usize {
        self.shared_lengths.len()
    }

    pub fn visit(&self, mut visit: impl FnMut(Visited)) -> Result<(), Damage> {
        let mut hidden = self.hidden.iter();
        let (mut text, mut suffixes, mut numbers) =
            (Vec::new(), &self.suffixes[..], &self.numbers[..]);
        let lengths = self.shared_lengths.iter().zip(&self.suffix_lengths);
        for ((&shared, &length), &count) in lengths.zip(&self.number_counts) {
            let (suffix, own) = (suffixes.split_off(..length as usize))
                .zip(numbers.split_off(..count as usize))
                .filter(|_| shared as usize <= text.len())
                .ok_or_else(|| Damage::new("a dictionary's lengths do not add up"))?;
            text.truncate(shared as usize);
            text.extend_from_slice(suffix);
            visit(Visited {
                text: &text,
                shared: shared as usize,
                numbers: own,
                hidden: hidden.next().map_or(Hidden::UNKNOWN, |&it| Hidden(it)),
            });
        }
        Ok(())
    }
}

fn shared_length(one: &[u8], other: &[u8]) -> usize {
    let (ones, others) = (one.as_chunks::<8>().0, other.as_chunks::<8>().0);
    let whole = 8 * ones.iter().zip(others).take_while(|(a, b)| a == b).count();
    let rest = one[whole..].iter().zip(&other[whole..]);
    whole + rest.take_while(|(a, b)| a == b).count()
}

//! Cuts bodies into numbered words. No template is made: that would cost as much again.

use std::{hint::select_unpredictable, ops::Range};

use stratum_model::token::normalize;

use super::{BREAK, FIRST_LONG_SEPARATOR, OTHER_SEPARATOR, SEPARATOR_BITS, Sentences, WORDS_MAX};
use crate::{
    interner::Interner,
    template::{CODE_BYTES_MAX, CODES_IN_A_ROW_MAX, SLOT, may_open_slot, precedes_codes},
    tokens::{for_each_window, lower_case},
};

const SHORT_BYTES_MAX: usize = size_of::<u128>();
/// By their number.
static FIRST_BYTES: [u128; SHORT_BYTES_MAX + 1] = {
    let (mut masks, mut bytes) = ([u128::MAX; SHORT_BYTES_MAX + 1], 0);
    while bytes < SHORT_BYTES_MAX {
        masks[bytes] = (1 << (8 * bytes)) - 1;
        bytes += 1;
    }
    masks
};
const RECENT_MAX: usize = 1 << 15;

/// Numbers the sentences of some bodies.
#[derive(Default)]
pub struct SentenceCutter {
    distinct: Interner<u32>,
    cutter: Cutter,
}

#[derive(Default)]
struct Cutter {
    vocabulary: Interner<u8>,
    long_separators: Interner<u8>,
    recent: Recent,
    /// The text at hand, in lower case, with room to load a short word from its last byte.
    padded: Vec<[u8; SHORT_BYTES_MAX]>,
    sentence: Vec<u32>,
}

/// A direct-mapped cache of short words with the separators before them, by their bytes. It spares nine
/// look-ups in ten.
#[derive(Default)]
struct Recent(Vec<([u64; 2], Known)>);

#[derive(Clone, Copy, Default)]
struct Known {
    /// As a sentence has it.
    word: u32,
    precedes_codes: bool,
}

impl SentenceCutter {
    /// For so many `rows`.
    pub fn new(rows: usize) -> Self {
        let mut new = Self::default();
        let slots = (4 * rows).next_power_of_two().min(RECENT_MAX);
        new.cutter.recent = Recent(vec![Default::default(); slots]);
        new
    }

    /// The number of the sentence of a body, or of a body's template.
    #[inline]
    pub fn number(&mut self, text: &[u8], is_template: bool) -> u32 {
        let sentence = match is_template {
            _ if self.distinct.items().len() >= WORDS_MAX => return 0,
            true => self.cutter.cut(text),
            false => self.cutter.cut(&normalize(text)),
        };
        self.distinct.intern(sentence)
    }

    pub fn memory_bytes(&self) -> usize {
        let (words, separators) = (&self.cutter.vocabulary, &self.cutter.long_separators);
        self.distinct.memory_bytes() + words.memory_bytes() + separators.memory_bytes()
    }

    /// Takes [`Sentences::of_rows`]. `None` if there were too many words to number.
    pub fn finish(self, of_rows: Vec<u16>) -> Option<Sentences> {
        (self.distinct.items().len() < WORDS_MAX).then(|| Sentences {
            vocabulary: self.cutter.vocabulary,
            long_separators: self.cutter.long_separators,
            distinct: self.distinct.into_arena(),
            of_rows,
        })
    }
}

impl Cutter {
    /// The sentence of a normalized text.
    fn cut(&mut self, normal: &[u8]) -> &[u32] {
        let Self {
            vocabulary,
            long_separators,
            recent,
            padded,
            sentence,
        } = self;
        padded.clear();
        let (whole, rest) = normal.as_chunks();
        let mut last = [0; SHORT_BYTES_MAX];
        last[..rest.len()].copy_from_slice(rest);
        padded.extend(whole.iter().copied().map(lower_case));
        padded.extend([lower_case(last), [0; SHORT_BYTES_MAX]]);
        let padded = padded.as_flattened();
        sentence.clear();
        let (mut last_end, mut is_broken, mut codes_left) = (0, true, 0usize);
        for_each_window(normal, |window| {
            let masked = may_open_slot(window);
            let may_be_codes = masked & !window.at_least(CODE_BYTES_MAX as u32 + 1);
            let mut ahead = window.at_least(1);
            let mut wanted = ahead & !masked;
            if codes_left > 0 {
                wanted |= lowest(ahead) & may_be_codes;
            }
            while wanted != 0 {
                let next = lowest(wanted);
                wanted ^= next;
                is_broken |= ahead & (next - 1) != 0;
                ahead &= !(next | (next - 1));
                let word = window.place_of(next);
                let separator = std::mem::replace(&mut last_end, word.end);
                let start =
                    select_unpredictable(std::mem::take(&mut is_broken), word.start, separator);
                let known = recent.know(padded, start..word.end, || {
                    Known::of(
                        &padded[start..word.start],
                        &padded[word],
                        vocabulary,
                        long_separators,
                    )
                });
                sentence.push(known.word);
                codes_left = codes_left.saturating_sub(1);
                if known.precedes_codes || codes_left > 0 {
                    // As a branch, so that the next word need not wait for this one's look-up.
                    std::hint::cold_path();
                    codes_left =
                        codes_left.max(usize::from(known.precedes_codes) * CODES_IN_A_ROW_MAX);
                    wanted |= lowest(ahead) & may_be_codes;
                }
            }
            is_broken |= ahead != 0;
        });
        sentence
    }
}

#[inline(always)]
fn lowest(bits: u64) -> u64 {
    bits & bits.wrapping_neg()
}

impl Recent {
    /// Of the text at `place`.
    #[inline(always)]
    fn know(
        &mut self,
        padded: &[u8],
        place: Range<usize>,
        look_up: impl FnOnce() -> Known,
    ) -> Known {
        let bytes = padded[place.start..].first_chunk().expect("it is padded");
        let Some(mask) = FIRST_BYTES.get(place.len()) else {
            return look_up();
        };
        // It ends with a word, and so not with a zero.
        let key = u128::from_le_bytes(*bytes) & mask;
        let key = [key as u64, (key >> 64) as u64];
        let hash = (key[0] ^ key[1].rotate_left(8)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = (hash >> (u64::BITS - RECENT_MAX.ilog2())) as usize & (self.0.len() - 1);
        let cached = &mut self.0[slot];
        if (cached.0[0] ^ key[0]) | (cached.0[1] ^ key[1]) != 0 {
            *cached = (key, look_up());
        }
        cached.1
    }
}

impl Known {
    #[inline(never)]
    fn of(
        separator: &[u8],
        word: &[u8],
        vocabulary: &mut Interner<u8>,
        long_separators: &mut Interner<u8>,
    ) -> Self {
        let code = separator_code(separator, || Some(long_separators.intern(separator)));
        Self {
            word: vocabulary.intern(word) << SEPARATOR_BITS | code.unwrap_or(BREAK),
            precedes_codes: precedes_codes(word),
        }
    }
}

/// `None` if it is a long one that has no `number`.
#[inline(always)]
pub fn separator_code(separator: &[u8], number: impl FnOnce() -> Option<u32>) -> Option<u32> {
    match separator {
        &[byte] => Some(byte.into()),
        _ if separator.is_empty() || separator.contains(&SLOT) => Some(BREAK),
        _ => number().map(|it| OTHER_SEPARATOR.min(FIRST_LONG_SEPARATOR + it)),
    }
}

/// Visits every token of a phrase, with what is between it and the one before.
pub fn for_each_word<'a>(phrase: &'a [u8], mut visit: impl FnMut(&'a [u8], &'a [u8])) {
    let mut last_end = 0;
    for_each_window(phrase, |window| {
        window.for_each(window.at_least(1), |_, word| {
            let separator = std::mem::replace(&mut last_end, word.end)..word.start;
            visit(&phrase[separator], &phrase[word]);
        })
    });
}

//! Bodies as numbered words, from which a query node makes its index of the newest rows.
//!
//! A body's *sentence* is the tokens that its [template](crate::template) keeps, and perhaps a few more, each
//! with the separator before it. Bodies that differ only in their numbers and ids have the same sentence.
//!
//! Cutting bodies is most of the work of that index, so a large flush stores its sentences. They take far less
//! room than the index would (journal/sentences-in-flushes.md).
//!
//! Invariant: words that follow each other in a sentence, with no [`BREAK`], do so in the body. Any change to
//! what a sentence holds raises [`stratum_model::token::VERSION`].

mod cutter;

use bytes::Bytes;
pub use cutter::{SentenceCutter, for_each_word, separator_code};
use stratum_model::ObjectName;

use crate::{
    FormatError,
    compression::{compress, decompress, plain_length},
    error::Damage,
    interner::{Arena, Interner},
};

/// A word of a sentence is its number in the vocabulary, above the code of its separator.
pub const SEPARATOR_BITS: u32 = 9;
/// A separator of one byte, which is ASCII, is its own code. This one stands at the start of a sentence,
/// and where a token was left out.
const BREAK: u32 = 128;
const FIRST_LONG_SEPARATOR: u32 = BREAK + 1;
/// Shared by all the separators that came too late for a code of their own.
pub const OTHER_SEPARATOR: u32 = (1 << SEPARATOR_BITS) - 1;
const WORDS_MAX: usize = 1 << (u32::BITS - SEPARATOR_BITS);
/// Stored sentences that take more once they are decompressed are damaged.
const PLAIN_BYTES_MAX: usize = 64 << 20;
/// Sentences that take more memory are not stored. Encoding them takes a few times as much. Those of
/// usual logs take about a third of it.
const CUT_BYTES_MAX: usize = PLAIN_BYTES_MAX / 4;

/// Those of up to [`Self::ROWS_MAX`] rows.
pub struct Sentences {
    /// In lower case.
    pub vocabulary: Interner<u8>,
    pub long_separators: Interner<u8>,
    pub distinct: Arena<u32>,
    /// In the order of the file: 0 for a row without a body, or one more than the number of its sentence.
    pub of_rows: Vec<u16>,
}

struct Stored {
    vocabulary: Arena<u8>,
    long_separators: Arena<u8>,
    /// Those of all the sentences: four bytes each, the lowest first.
    words: Bytes,
    /// How many of those each sentence has.
    lengths: Vec<u64>,
    /// 0 for a sentence that no earlier row has, which is then the next. Otherwise one more than in memory.
    of_rows: Vec<u32>,
}
stratum_wire::message!(Stored { 1 vocabulary, 2 long_separators, 3 words, 4 lengths, 5 of_rows });

impl Sentences {
    /// So a row's number, and the number of a value or of NULL, fit 16 bits.
    pub const ROWS_MAX: usize = u16::MAX as usize;

    /// As they are stored. `None` if the bodies have too many words for that.
    pub(crate) fn encode<'a>(
        bodies: impl ExactSizeIterator<Item = Option<&'a str>>,
    ) -> Option<Vec<u8>> {
        let mut cutter = SentenceCutter::new(bodies.len());
        let mut of_rows = Vec::with_capacity(bodies.len());
        for body in bodies {
            of_rows.push(body.map_or(0, |it| 1 + cutter.number(it.as_bytes(), false) as u16));
            if cutter.memory_bytes() > CUT_BYTES_MAX {
                return None;
            }
        }
        let sentences = cutter.finish(of_rows)?;

        let words = Vec::from_iter(sentences.distinct.items().iter().map(|it| it.to_le_bytes()));
        let mut last = 0;
        let of_rows = sentences.of_rows.iter().map(|&number| {
            let is_new = number > last;
            last = last.max(number);
            if is_new { 0 } else { 1 + u32::from(number) }
        });
        let plain = stratum_wire::encode(&Stored {
            vocabulary: sentences.vocabulary.into_arena(),
            long_separators: sentences.long_separators.into_arena(),
            words: words.into_flattened().into(),
            lengths: (sentences.distinct.iter().map(|it| it.len() as u64)).collect(),
            of_rows: of_rows.collect(),
        });
        Some(compress(&plain))
    }

    /// What `stored` ones take once they are decompressed, which this does not do.
    pub fn plain_bytes(object: &ObjectName, stored: &[u8]) -> Result<usize, FormatError> {
        plain_length(stored, PLAIN_BYTES_MAX as u64).map_err(|damage| damage.of(object))
    }

    /// Those of so many `rows` of an object. Every number in them is checked.
    pub fn decode(object: &ObjectName, stored: &[u8], rows: usize) -> Result<Self, FormatError> {
        Self::restore(stored, rows).map_err(|damage| damage.of(object))
    }

    fn restore(stored: &[u8], rows: usize) -> Result<Self, Damage> {
        let malformed = || Damage::new("its sentences are malformed");
        let plain = decompress(stored, PLAIN_BYTES_MAX as u64)?.into();
        let stored: Stored = stratum_wire::decode_sharing(&plain).map_err(|_| malformed())?;
        let texts = |texts: Arena<u8>| {
            let mut interner = Interner::default();
            let is_next = |(text, number)| interner.intern(text) == number;
            texts.iter().zip(0..).all(is_next).then_some(interner)
        };
        let vocabulary = texts(stored.vocabulary).ok_or_else(malformed)?;
        let long_separators = texts(stored.long_separators).ok_or_else(malformed)?;
        let (words, lengths) = (stored.words, stored.lengths);
        let words = Vec::from_iter(words.as_chunks().0.iter().copied().map(u32::from_le_bytes));
        let last_word = words.iter().max().map(|it| it >> SEPARATOR_BITS);
        let distinct = Arena::cut(words, &lengths).ok_or_else(malformed)?;
        let mut last = 0;
        let of_rows = stored.of_rows.iter().map(|&number| {
            last += u32::from(number == 0);
            Some(number.checked_sub(1).unwrap_or(last))
                .filter(|&it| it <= last)
                .map(|it| it as u16)
        });
        let of_rows: Vec<_> = of_rows.collect::<Option<_>>().ok_or_else(malformed)?;
        let is_sound = last_word.is_none_or(|it| it < vocabulary.len())
            && distinct.items().len() < WORDS_MAX
            && (of_rows.len(), last) == (rows, distinct.len())
            && rows <= Self::ROWS_MAX;
        let sentences = Self {
            vocabulary,
            long_separators,
            distinct,
            of_rows,
        };
        is_sound.then_some(sentences).ok_or_else(malformed)
    }
}

#[cfg(test)]
mod tests {
    use stratum_fuzz::Rng;

    use super::*;

    /// No account meters the thread that cuts them. Short words that never recur cost the most.
    #[test]
    fn cutting_takes_bounded_memory_however_many_words_the_bodies_have() {
        let mut sizes = [100, 1000, 1500, 2000, 10_000].into_iter();
        stratum_fuzz::run(5, 64 << 20, |random| {
            let mut letter = |at: usize| match at % 6 {
                0 => ' ',
                _ => random.random_range('g'..='z'),
            };
            let bodies = (0..sizes.next().unwrap_or(10_000))
                .map(|_| String::from_iter((0..2000).map(&mut letter)));
            let bodies = stratum_fuzz::uncounted(|| Vec::from_iter(bodies));
            Sentences::encode(bodies.iter().map(|it| Some(it.as_str()))).is_some()
        });
    }

    /// As a bug in a writer would damage them, behind their checksum.
    #[test]
    fn damaged_sentences_are_refused_or_refer_only_to_what_they_have() {
        let bodies = [
            Some("timed out, status 503"),
            None,
            Some(""),
            Some("timed -- out 7"),
            Some("Timed out, status 503"),
        ];
        let stored = Sentences::encode(bodies.into_iter()).unwrap();
        assert_eq!(
            Sentences::restore(&stored, 5).ok().unwrap().of_rows,
            [1, 0, 2, 3, 1]
        );
        assert!(Sentences::restore(&stored, 4).is_err());
        let plain = decompress(&stored, u64::MAX).ok().unwrap();
        stratum_fuzz::run(5000, 64 << 20, |random| {
            let mut plain = plain.clone();
            stratum_fuzz::mutate(&mut plain, random);
            let Ok(it) = Sentences::restore(&compress(&plain), 5) else {
                return false;
            };
            let is_known = |word: &u32| word >> SEPARATOR_BITS < it.vocabulary.len();
            assert!(it.distinct.items().iter().all(is_known));
            assert!((it.of_rows.iter()).all(|&number| u32::from(number) <= it.distinct.len()));
            true
        });
    }
}

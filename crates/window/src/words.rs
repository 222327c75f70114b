//! An inverted index of a block's bodies, by way of their templates (`stratum_format::template`).
//!
//! The tokens of the distinct templates are numbered end to end. Each word lists its *positions*, each
//! with a code for the separator before it, and each template lists its rows:
//!
//! ```text
//! templates    timed out, status 503      call to <*> timed out
//! positions    0     1    2      3        4    5      6     7
//! postings     timed: 0, 6      out: 1 after " ", 7 after " "      status: 2 after ", "
//! ```
//!
//! A phrase is then its words at consecutive positions, after the right separators. No text is kept
//! but the vocabulary. Templates are numbered in the order of their first rows, so a query about a
//! block's late rows reads only the start of each list.

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanBufferBuilder};
use stratum_format::{
    template::{SLOT, mask},
    tokens::for_each_window,
};
use stratum_summary::{Interner, Phrase};

use crate::{
    Order, Selection,
    dictionary::NULL,
    field::number_texts,
    lists::{Lists, gallop},
};

/// A posting has the separator's code in its lowest bits, and the position above them.
const SEPARATOR_BITS: u32 = 10;
const POSITIONS_MAX: usize = 1 << (u32::BITS - SEPARATOR_BITS);
/// A separator of one byte, which is ASCII, is its own code. This one is for the start of a template,
/// and for a separator with a slot in it: no phrase has either.
const BREAK: u32 = 128;
const FIRST_LONG_SEPARATOR: u32 = BREAK + 1;
/// Shared by all the separators that came too late for a code of their own.
const OTHER: u32 = (1 << SEPARATOR_BITS) - 1;

/// Tells which rows have a phrase that no slot could hide.
pub struct Words {
    /// In lower case.
    vocabulary: Interner<u8>,
    long_separators: Interner<u8>,
    /// By word, in order.
    postings: Lists<u32>,
    /// By template: the position after its last token. The first stands for no body.
    ends: Vec<u32>,
    /// By template, in order.
    rows: Lists<u16>,
}

/// The templates of a block's rows, in the order of the file.
#[derive(Default)]
pub(crate) struct Templates {
    /// In lower case.
    texts: Interner<u8>,
    /// By row: `NULL`, or one more than the number of its text.
    numbers: Vec<u16>,
}

impl Templates {
    /// Takes a row group's bodies, or its templates if it `has_templates`.
    pub fn append(&mut self, stored: &ArrayRef, has_templates: bool) {
        let mut template = Vec::new();
        number_texts(stored, &mut self.numbers, |text| {
            template.clear();
            match has_templates {
                true => template.extend_from_slice(text),
                false => mask(text, &mut template),
            }
            template.make_ascii_lowercase();
            self.texts.intern(&template)
        });
    }
}

impl Words {
    /// `None` if the templates have more tokens than there are positions.
    pub(crate) fn new(templates: &Templates, order: &Order) -> Option<Self> {
        let (mut vocabulary, mut long_separators) = <(Interner<u8>, Interner<u8>)>::default();
        let (mut tokens, mut ends) = (Vec::<(u32, u32)>::new(), vec![0]);
        let mut renumbered = vec![None; templates.texts.len() as usize];
        let mut of_rows = order.sorted(&templates.numbers);
        for number in of_rows.iter_mut().filter(|it| **it != NULL) {
            let text = *number - 1;
            *number = *renumbered[usize::from(text)].get_or_insert_with(|| {
                for_each_word(templates.texts.get(text.into()), |separator, word| {
                    let code = code_of(separator, |long| Some(long_separators.intern(long)));
                    let position = (tokens.len() as u32) << SEPARATOR_BITS;
                    tokens.push((vocabulary.intern(word), position | code.unwrap_or(OTHER)));
                });
                ends.push(tokens.len() as u32);
                (ends.len() - 1) as u16
            });
            if tokens.len() >= POSITIONS_MAX {
                return None;
            }
        }
        vocabulary.shrink_to_fit();
        ends.shrink_to_fit();
        let rows = of_rows.iter().map(|&it| u32::from(it)).zip(0..u16::MAX);
        Some(Self {
            postings: Lists::new(vocabulary.len() as usize, tokens.iter().copied()),
            rows: Lists::new(ends.len(), rows),
            vocabulary,
            long_separators,
            ends,
        })
    }

    /// Those of `rows` that have a body.
    pub fn with_body(&self, rows: Range<usize>) -> Selection {
        let mut without = Marks::new(rows);
        without.mark(self.rows.get(NULL.into()));
        !without.finish()
    }

    /// Those of `rows` whose bodies have the phrase. `None` if the index cannot tell.
    pub fn select(&self, phrase: &Phrase, rows: Range<usize>) -> Option<Selection> {
        if phrase.may_be_masked() {
            return None;
        }
        let (mut words, mut is_absent) = (Vec::new(), false);
        for_each_word(phrase.text(), |separator, word| {
            let code = code_of(separator, |long| self.long_separators.find(long));
            let number = code
                .filter(|_| !is_absent)
                .and_then(|_| self.vocabulary.find(word));
            is_absent = number.is_none();
            words.extend(number.map(|it| self.postings.get(it as usize)).zip(code));
        });
        if is_absent {
            return Some(Selection::None);
        } else if words.iter().any(|&(_, code)| code == OTHER) {
            return None;
        }

        let rarest = (0..words.len()).min_by_key(|&word| words[word].0.len())?;
        let (mut marks, mut template) = (Marks::new(rows), 0);
        let mut marked_until = 0;
        for posting in words[rarest].0 {
            let position = posting >> SEPARATOR_BITS;
            if position < marked_until {
                continue;
            }
            template += gallop(&self.ends[template..], |&end| end <= position);
            let of_template = self.rows.get(template);
            if usize::from(of_template[0]) >= marks.rows.end {
                break;
            }
            let start = position.checked_sub(rarest as u32);
            if words.len() == 1 || start.is_some_and(|start| are_at(start, &mut words)) {
                marks.mark(of_template);
                marked_until = self.ends[template];
            }
        }
        Some(marks.finish())
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.vocabulary.memory_bytes()
            + self.long_separators.memory_bytes()
            + self.postings.memory_bytes()
            + size_of_val(&self.ends[..])
            + self.rows.memory_bytes()
    }
}

/// Whether some words follow each other from position `start`. Each comes as its postings, which are
/// moved on to there, and the code of the separator that must be before it.
fn are_at(start: u32, words: &mut [(&[u32], u32)]) -> bool {
    (start..).zip(words).all(|(position, (postings, code))| {
        *postings = &postings[gallop(postings, |it| it >> SEPARATOR_BITS < position)..];
        postings.first().is_some_and(|posting| {
            posting >> SEPARATOR_BITS == position && (position == start || posting & OTHER == *code)
        })
    })
}

/// Visits each token, with what is between it and the one before. That is empty for the first.
#[inline(always)]
fn for_each_word<'a>(text: &'a [u8], mut visit: impl FnMut(&'a [u8], &'a [u8])) {
    let mut last_end = None;
    for_each_window(text, |window| {
        window.for_each(window.at_least(1), |_, word| {
            let separator = last_end.replace(word.end).unwrap_or(word.start)..word.start;
            visit(&text[separator], &text[word]);
        })
    });
}

/// `None` if it is a long one that has no `number`.
#[inline(always)]
fn code_of(separator: &[u8], number: impl FnOnce(&[u8]) -> Option<u32>) -> Option<u32> {
    match separator {
        &[byte] if byte != SLOT => Some(byte.into()),
        _ if separator.is_empty() || separator.contains(&SLOT) => Some(BREAK),
        _ => number(separator).map(|it| OTHER.min(FIRST_LONG_SEPARATOR + it)),
    }
}

/// A selection among `rows` that is being made.
struct Marks {
    rows: Range<usize>,
    /// Empty until a row is marked.
    bits: BooleanBufferBuilder,
}

impl Marks {
    fn new(rows: Range<usize>) -> Self {
        Self {
            rows,
            bits: BooleanBufferBuilder::new(0),
        }
    }

    /// Those that are not in its range are passed over.
    #[inline]
    fn mark(&mut self, sorted: &[u16]) {
        let Range { start, end } = self.rows;
        let within = sorted[gallop(sorted, |&row| usize::from(row) < start)..].iter();
        for row in within.map(|&it| usize::from(it)).take_while(|&it| it < end) {
            if self.bits.is_empty() {
                self.bits.append_n(end - start, false);
            }
            self.bits.set_bit(row - start, true);
        }
    }

    fn finish(mut self) -> Selection {
        match self.bits.is_empty() {
            true => Selection::None,
            false => Selection::Some(self.bits.finish()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::StringViewArray;
    use proptest::prelude::*;
    use stratum_model::token::Needle;

    use super::*;

    fn words_of(bodies: &[Option<String>]) -> Words {
        let stored: ArrayRef = Arc::new(StringViewArray::from_iter(bodies.iter().cloned()));
        let mut templates = Templates::default();
        templates.append(&stored, false);
        Words::new(&templates, &Order::new(0..bodies.len() as i64)).unwrap()
    }

    fn listed(selection: Selection, rows: Range<usize>) -> Vec<usize> {
        let mut listed = Vec::new();
        selection.for_each_in(0..rows.len(), |row| listed.push(rows.start + row));
        listed
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn it_finds_what_a_search_of_the_bodies_finds(
            bodies in prop::collection::vec(
                prop::option::weighted(0.9, "((x|Y|é|支|status|503|ab)( |, |-|—|\x04)){0,6}"),
                1..40,
            ),
            needle in "((x|y|É|支|status|503)( | |, |-|—)){1,3}",
            bounds in (0..40usize, 0..40usize),
        ) {
            let [start, end] = [bounds.0 / 3, bounds.0 / 3 + bounds.1].map(|it| it.min(bodies.len()));
            let (words, phrase) = (words_of(&bodies), Phrase::new(&needle).unwrap());
            let with_body = (start..end).filter(|&row| bodies[row].is_some());
            prop_assert_eq!(listed(words.with_body(start..end), start..end), Vec::from_iter(with_body.clone()));

            let needle = Needle::new(&needle).unwrap();
            let expected = with_body.filter(|&row| needle.is_in(bodies[row].as_ref().unwrap(), &mut Vec::new()));
            let found = words.select(&phrase, start..end).map(|it| listed(it, start..end));
            prop_assert_eq!(found, (!phrase.may_be_masked()).then(|| expected.collect()));
        }
    }

    #[test]
    fn it_cannot_tell_apart_the_separators_that_have_no_code() {
        let body = |dashes| format!("x{}y", "-".repeat(dashes));
        let words = words_of(&Vec::from_iter((1..=1000).map(|it| Some(body(it)))));
        let select = |dashes| words.select(&Phrase::new(&body(dashes)).unwrap(), 0..1000);
        assert_eq!(select(7).map(|it| listed(it, 0..1000)), Some(vec![6]));
        assert!(select(999).is_none());
    }
}

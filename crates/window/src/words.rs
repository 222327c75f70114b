//! An inverted index of a block's bodies, with positions.
//!
//! The words of the distinct [sentences](stratum_format::sentences) are numbered end to end. Each word lists its
//! *positions*, each with the code of the separator before it:
//!
//! ```text
//! bodies       timed out, status 503      call to 10.2.0.17 timed out
//! positions    0     1    2      3        32   33           34    35
//! postings     timed: 0, 34      out: 1 after " ", 35 after " "      status: 2 after ", "
//! ```
//!
//! A phrase is then its words at consecutive positions, after the right separators. No text is kept
//! but the vocabulary. Each sentence starts a new *page* of 32 positions, so a position's upper bits
//! lead straight to its rows.

use std::ops::Range;

use stratum_format::interner::Arena;
use stratum_format::sentences::{
    OTHER_SEPARATOR, SEPARATOR_BITS, Sentences, for_each_word, separator_code,
};
use stratum_summary::{Interner, Phrase};

use crate::{
    Order, Selection,
    dictionary::NULL,
    lists::{Lists, gallop, inverse},
    postings::{Postings, SEPARATOR_MASK},
};

const PAGE_BITS: u32 = 5;
/// Half the positions are left for a phrase to run on.
const PAGES_MAX: usize = 1 << (u32::BITS - SEPARATOR_BITS - PAGE_BITS - 1);

/// Tells which rows have a phrase.
pub struct Words {
    /// In lower case.
    vocabulary: Interner<u8>,
    long_separators: Interner<u8>,
    postings: Postings,
    /// By page: the part of `rows` that has its sentence.
    pages: Vec<Range<u16>>,
    /// By sentence. The first list is of the rows that have no body.
    rows: Vec<u16>,
    rows_without_body: usize,
    /// By row: where `rows` has it.
    places: Vec<u16>,
}

impl Words {
    /// `None` if the sentences have more words than there are positions.
    pub(crate) fn new(sentences: Sentences, order: &Order) -> Option<Self> {
        let Sentences {
            mut vocabulary,
            mut long_separators,
            distinct,
            of_rows,
        } = sentences;
        vocabulary.shrink_to_fit();
        long_separators.shrink_to_fit();
        let of_rows = order.sorted(&of_rows);
        let of_rows = of_rows.iter().map(|&it| u32::from(it)).zip(0..u16::MAX);
        let rows = Lists::new(1 + distinct.len() as usize, of_rows);

        let (mut pages, mut first_positions) = (Vec::new(), Vec::new());
        for (sentence, words) in distinct.iter().enumerate() {
            let Range { start, end } = rows.bounds(1 + sentence);
            first_positions.push((pages.len() as u32) << PAGE_BITS);
            let count = words.len().div_ceil(1 << PAGE_BITS);
            pages.extend(std::iter::repeat_n(start as u16..end as u16, count));
        }
        pages.shrink_to_fit();
        let words = vocabulary.len() as usize;
        let (rows_without_body, rows) = (rows.get(NULL.into()).len(), rows.into_items());
        (pages.len() <= PAGES_MAX).then(|| Self {
            postings: Postings::new(words, &inverted(words, &distinct, &first_positions)),
            rows_without_body,
            places: inverse(&rows),
            rows,
            vocabulary,
            long_separators,
            pages,
        })
    }

    /// Those of `rows` that have a body.
    pub fn with_body(&self, rows: Range<usize>) -> Selection {
        match &self.rows[..self.rows_without_body] {
            [] => Selection::All,
            without => !Selection::of_lists([without].into_iter(), rows),
        }
    }

    /// Those of `rows` whose bodies have a phrase, which must not be one that [may be masked](Phrase::may_be_masked).
    /// It is right only for those that are `among` them. `None` if it cannot tell.
    pub fn select(
        &self,
        phrase: &Phrase,
        rows: Range<usize>,
        among: &Selection,
    ) -> Option<Selection> {
        let (mut words, mut is_absent) = (Vec::new(), false);
        for_each_word(phrase.text(), |separator, word| {
            let code = separator_code(separator, || self.long_separators.find(separator));
            let number = (code.filter(|_| !is_absent)).and_then(|_| self.vocabulary.find(word));
            is_absent = number.is_none();
            words.extend(number.zip(code));
        });
        if is_absent {
            return Some(Selection::None);
        } else if words
            .iter()
            .any(|&(_, separator)| separator == OTHER_SEPARATOR)
        {
            return None;
        }

        let rows_at = |position: u32| {
            let Range { start, end } = self.pages[(position >> PAGE_BITS) as usize];
            &self.rows[start.into()..end.into()]
        };
        let positions = among.if_few(&rows).map(|few| self.positions_of(few));
        let sought = |(place, (number, separator))| Sought {
            place,
            postings: match &positions {
                Some(positions) => self.postings.around(number as usize, positions),
                None => self.postings.of(number as usize),
            },
            separator,
        };
        let mut words = Vec::from_iter((0..).zip(words).map(sought));
        words.sort_by_key(|word| word.postings.len());
        let (rarest, others) = words.split_first()?;
        if others.is_empty() {
            return Some(Selection::of_lists(rarest.starts().map(rows_at), rows));
        }
        let mut starts = Vec::from_iter(rarest.starts());
        others.iter().for_each(|word| word.keep_starts(&mut starts));
        Some(Selection::of_lists(starts.into_iter().map(rows_at), rows))
    }

    /// Those of the sentences of some rows, in order. One service's are mostly together.
    fn positions_of(&self, rows: impl Iterator<Item = usize>) -> Vec<Range<u32>> {
        let mut places = Vec::from_iter(rows.map(|row| self.places[row]));
        places.sort_unstable();
        let (mut positions, mut page) = (Vec::<Range<u32>>::new(), 0);
        for place in places {
            page += gallop(&self.pages[page..], |it| it.end <= place);
            let start = (page as u32) << PAGE_BITS;
            page += gallop(&self.pages[page..], |it| it.start <= place);
            let end = (page as u32) << PAGE_BITS;
            match positions.last_mut() {
                _ if start == end => {}
                Some(last) if last.end == start => last.end = end,
                _ => positions.push(start..end),
            }
        }
        positions
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.vocabulary.memory_bytes()
            + self.long_separators.memory_bytes()
            + self.postings.memory_bytes()
            + size_of_val(&self.pages[..])
            + 2 * size_of_val(&self.rows[..])
    }
}

/// The postings of each of so many `words`.
fn inverted(words: usize, sentences: &Arena<u32>, first_positions: &[u32]) -> Lists<u32> {
    let all = sentences.items().iter().map(|word| word >> SEPARATOR_BITS);
    Lists::filled(words, all, |lists| {
        for (words, &first) in sentences.iter().zip(first_positions) {
            let mut position = first << SEPARATOR_BITS;
            for word in words {
                lists.push(word >> SEPARATOR_BITS, position | word & SEPARATOR_MASK);
                position += 1 << SEPARATOR_BITS;
            }
        }
    })
}

/// A word of a phrase.
struct Sought {
    /// How many words come before it.
    place: u32,
    postings: Vec<u32>,
    /// The code of the one before it. The first word may come after any.
    separator: u32,
}

impl Sought {
    /// The positions at which the phrase would start, if this word were all that mattered.
    fn starts(&self) -> impl Iterator<Item = u32> {
        let fits = |it: &&u32| self.place == 0 || *it & SEPARATOR_MASK == self.separator;
        let fitting = self.postings.iter().filter(fits);
        fitting.filter_map(|it| (it >> SEPARATOR_BITS).checked_sub(self.place))
    }

    /// Keeps those that are among its own. Each is compared with sixteen postings at once, which is
    /// several times quicker than galloping at the usual distances.
    fn keep_starts(&self, starts: &mut Vec<u32>) {
        let compared = if self.place == 0 {
            !SEPARATOR_MASK
        } else {
            u32::MAX
        };
        let (mut chunks, rest) = self.postings.as_chunks::<16>();
        let mut kept = 0;
        for index in 0..starts.len() {
            let least = (starts[index] + self.place) << SEPARATOR_BITS;
            while chunks.first().is_some_and(|chunk| chunk[15] < least) {
                chunks = &chunks[1..];
            }
            let is_it = |posting: &u32| (posting ^ (least | self.separator)) & compared == 0;
            let is_in = |some: &[u32]| some.iter().fold(false, |any, it| any | is_it(it));
            starts[kept] = starts[index];
            kept += usize::from(chunks.first().map_or_else(|| is_in(rest), |it| is_in(it)));
        }
        starts.truncate(kept);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, StringViewArray};
    use proptest::prelude::*;
    use stratum_format::sentences::SentenceCutter;
    use stratum_model::token::Needle;

    use super::*;
    use crate::field::number_texts;

    fn words_of(bodies: &[Option<String>], has_templates: bool) -> Words {
        let stored = |body: &String| {
            let mut template = Vec::new();
            stratum_format::template::mask(body.as_bytes(), &mut template);
            match has_templates {
                true => String::from_utf8(template).unwrap(),
                false => body.clone(),
            }
        };
        let stored = bodies.iter().map(|it| it.as_ref().map(stored));
        let stored: ArrayRef = Arc::new(StringViewArray::from_iter(stored));
        let (mut cutter, mut of_rows) = (SentenceCutter::new(bodies.len()), Vec::new());
        number_texts(&stored, &mut of_rows, |it| cutter.number(it, has_templates));
        let sentences = cutter.finish(of_rows).unwrap();
        Words::new(sentences, &Order::new(0..bodies.len() as i64)).unwrap()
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
                prop::option::weighted(0.9, "((x|Y|é|支|status|503|ab|z{17}|http/1)( | |, |-|—|\x04)){0,6}(x 7 |y, ){0,40}"),
                1..40,
            ),
            needle in "((x|y|É|支|status|503|ab|z{17}|http/1)( | |, |-|—)){1,3}",
            bounds in (0..40usize, 0..40usize),
            has_templates: bool,
        ) {
            let [start, end] = [bounds.0 / 3, bounds.0 / 3 + bounds.1].map(|it| it.min(bodies.len()));
            let phrase = Phrase::new(&needle).unwrap();
            let words = words_of(&bodies, has_templates);
            let with_body = (start..end).filter(|&row| bodies[row].is_some());
            prop_assert_eq!(listed(words.with_body(start..end), start..end), Vec::from_iter(with_body.clone()));

            let needle = Needle::new(&needle).unwrap();
            let expected = with_body.filter(|&row| needle.is_in(bodies[row].as_ref().unwrap(), &mut Vec::new()));
            if !phrase.may_be_masked() {
                let found = words.select(&phrase, start..end, &Selection::All).map(|it| listed(it, start..end));
                prop_assert_eq!(found, Some(expected.collect()));
            }
        }
    }

    proptest! {
        #[test]
        fn it_finds_the_same_among_a_few_rows(
            bodies in prop::collection::vec(prop::option::weighted(0.9, "((x|y|z|w)( |, )){0,3}((x|y|z) ){0,50}"), 200..400),
            needle in "((x|y|z|w)( |, )){1,3}",
            few in prop::collection::vec(0..200u16, 1..10),
            start in 0..30usize,
        ) {
            let (words, phrase, rows) = (words_of(&bodies, false), Phrase::new(&needle).unwrap(), start..200);
            let among = Selection::of_lists([&few[..]].into_iter(), rows.clone());
            let found = |hint| listed(words.select(&phrase, rows.clone(), hint).unwrap() & among.clone(), rows.clone());
            prop_assert_eq!(found(&among), found(&Selection::All));
        }
    }

    #[test]
    fn it_cannot_tell_apart_the_separators_that_have_no_code() {
        let body = |dashes| format!("x{}y", "-".repeat(dashes));
        let words = words_of(&Vec::from_iter((1..=1000).map(|it| Some(body(it)))), false);
        let select = |dashes| {
            words.select(
                &Phrase::new(&body(dashes)).unwrap(),
                0..1000,
                &Selection::All,
            )
        };
        assert_eq!(select(7).map(|it| listed(it, 0..1000)), Some(vec![6]));
        assert!(select(999).is_none());
    }
}

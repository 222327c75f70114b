//! Rules out texts that lack the literals of a pattern, many texts at a time.
//!
//! A line is so short that starting a search costs more than reading it. But the lines of a page lie one after
//! another, so one vectorized search passes over all the lines before the next literal.
//!
//! Invariant: a text is ruled out only if none of the literals lies within it. One that reaches from a text
//! into the next only costs a search.

use std::ops::Range;

use arrow::array::{ByteView, StringViewArray};
use regex_automata::{MatchKind, util::prefilter::Prefilter};
use regex_syntax::hir::{Hir, HirKind, literal::Extractor};

use crate::Threshold;

/// One search reads no further than this, so texts that are far apart or out of order waste little.
const AHEAD_BYTES_MAX: Threshold = Threshold::new(4096);
/// Of a pattern's parts, so many are tried as the start of its literals.
const PARTS_MAX: usize = 16;
/// Longer literals are hardly rarer.
const TELLING_BYTES: usize = 6;
/// A shorter text lies in its view.
const BUFFERED_BYTES_MIN: u32 = 13;

/// Every match of some pattern has one of them.
pub(crate) struct Literals(Prefilter);

/// Goes through the texts of one array.
pub(super) struct Skipper<'a> {
    literals: &'a Prefilter,
    texts: &'a StringViewArray,
    /// No literal lies within these bytes of this buffer.
    buffer: u32,
    clear: Range<usize>,
}

impl Literals {
    /// `None` unless some that every match has are quick to find.
    pub fn of(pattern: &Hir) -> Option<Self> {
        let parts = match pattern.kind() {
            HirKind::Concat(parts) => parts,
            _ => std::slice::from_ref(pattern),
        };
        // A match has a match of the parts from any one on, and that starts with one of their prefixes.
        let each = (0..parts.len().min(PARTS_MAX)).filter_map(|first| {
            let rest = parts[first..].iter().take(PARTS_MAX).cloned();
            let mut prefixes = Extractor::new().extract(&Hir::concat(rest.collect()));
            prefixes.make_inexact();
            prefixes.optimize_for_prefix_by_preference();
            let shortest = prefixes.min_literal_len()?.min(TELLING_BYTES);
            Some(((std::cmp::Reverse(shortest), prefixes.len()), prefixes))
        });
        let (_, best) = each.min_by_key(|it| it.0)?;
        let literals = Prefilter::new(MatchKind::LeftmostFirst, best.literals()?);
        literals.filter(Prefilter::is_fast).map(Self)
    }

    pub(super) fn skipper<'a>(&'a self, texts: &'a StringViewArray) -> Skipper<'a> {
        Skipper {
            literals: &self.0,
            texts,
            buffer: 0,
            clear: 0..0,
        }
    }
}

impl Skipper<'_> {
    /// False if the text of this row has none of the literals.
    #[inline]
    pub fn may_match(&mut self, row: usize) -> bool {
        let view = ByteView::from(self.texts.views()[row]);
        if view.length < BUFFERED_BYTES_MIN {
            return true;
        }
        let (start, clear) = (view.offset as usize, &mut self.clear);
        let end = start + view.length as usize;
        if view.buffer_index != self.buffer || start < clear.start || end > clear.end {
            let bytes = &self.texts.data_buffers()[view.buffer_index as usize];
            let ahead = start..bytes.len().min(start + AHEAD_BYTES_MAX.get());
            let found = self.literals.find(bytes, ahead.clone().into());
            (self.buffer, *clear) = (
                view.buffer_index,
                start..found.map_or(ahead.end, |it| it.start),
            );
        }
        end > clear.end
    }
}

#[cfg(test)]
mod tests {
    use arrow::{array::UInt32Array, compute::take};
    use proptest::prelude::*;

    use super::*;

    fn literals(pattern: &str) -> Option<Literals> {
        Literals::of(&regex_syntax::parse(pattern).unwrap())
    }

    #[test]
    fn lines_without_a_literal_are_passed_over() {
        let lines = StringViewArray::from(vec![
            "the first call took 1.57s",
            "the second call took 31ms",
            "and then we WAITED 2.51s",
            "a line that is about nothing",
        ]);
        for (pattern, expected) in [
            (r"took \d+ms", [true, true, false, false]),
            (r"\w+ call", [true, true, false, false]),
            (r"(?i)(took|waited) [12][.]5\d", [true, false, true, false]),
        ] {
            let literals = literals(pattern).unwrap();
            let mut skipper = literals.skipper(&lines);
            let kept = [0, 1, 2, 3].map(|row| skipper.may_match(row));
            assert_eq!(kept, expected, "{pattern}");
        }
        assert!(literals("a*|took").is_none());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn no_text_that_matches_is_passed_over(
            pattern in r"(\(\?i\))?(ab|abc|bca|é|\(ab\|cab\)|\(bc\)\?|c\+|\.\*|\[ab\]|\^|\$|\\b|\|){1,5}",
            texts in prop::collection::vec("[abcAé ]{0,5}x{0,40}[abcAé ]{0,9}(y{5000})?", 1..12),
            order in prop::collection::vec(any::<prop::sample::Index>(), 0..12),
        ) {
            let Some(literals) = literals(&pattern) else { return Ok(()) };
            let rows = (0..texts.len()).chain(order.iter().map(|it| it.index(texts.len())));
            let rows = UInt32Array::from_iter_values(rows.map(|it| it as u32));
            let texts = take(&StringViewArray::from_iter_values(&texts), &rows, None).unwrap();
            let texts = arrow::array::AsArray::as_string_view(&texts);
            let (regex, mut skipper) = (regex_automata::meta::Regex::new(&pattern).unwrap(), literals.skipper(texts));
            for row in 0..rows.len() {
                prop_assert!(skipper.may_match(row) || !regex.is_match(texts.value(row)), "{}", row);
            }
        }
    }
}

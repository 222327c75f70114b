//! The terms of a template: its words, and its phrases.
//!
//! Listing every phrase of two, three and four tokens would be three keys for each word. Instead
//! each word has one: the run of up to four tokens that starts there. The rows with a phrase are
//! then the sum of the keys that start with it.
//!
//! A template may hold a phrase twice, and its rows must count once. So where two of its runs share
//! a start, that start is a key too, with a count of −1:
//!
//! ```text
//! timed out here, timed out there      "timed out here, timed"  +1
//!                                      "timed out there"        +1
//!                                      "timed out"              −1
//! ```

use std::ops::Range;

use stratum_format::{
    template::{NOT_A_SLOT, SLOT, stamp_of},
    tokens::for_each_token,
};

/// Follows each token of a phrase's key, so that `time` is no prefix of `timed`.
pub(crate) const END: u8 = 0;
/// Ends a key that stands for many rare phrases with that start. It is in no UTF-8.
pub(crate) const CUT: u8 = 0xff;

/// A longer token is no term.
pub(super) const TOKEN_BYTES_MAX: usize = 40;
const PHRASE_TOKENS_MAX: usize = 4;
/// Between two tokens of a phrase. A long dash between spaces is eight.
const SEPARATOR_BYTES_MAX: usize = 8;

/// Finds the terms of one template after another, in the same memory.
#[derive(Default)]
pub(crate) struct TermFinder {
    /// The tokens, each with its `END`, and what separates those that a phrase may span.
    text: Vec<u8>,
    tokens: Vec<Token>,
    runs: Vec<Range<usize>>,
}

struct Token {
    /// In `text`, with its `END`.
    range: Range<usize>,
    continues_phrase: bool,
}

impl TermFinder {
    pub fn read(&mut self, template: &[u8]) {
        let Self { text, tokens, .. } = self;
        text.clear();
        tokens.clear();
        let mut last_end = None;
        for_each_token(
            template,
            |window| window.at_least(1),
            |token| {
                if token.range.len() > TOKEN_BYTES_MAX {
                    last_end = None;
                    return;
                }
                let separator = last_end
                    .replace(token.range.end)
                    .map(|end| &template[end..token.range.start]);
                let separator = separator.filter(|bytes| {
                    bytes.len() <= SEPARATOR_BYTES_MAX
                        && !bytes
                            .iter()
                            .any(|it| matches!(*it, END | SLOT | NOT_A_SLOT))
                });
                text.extend(separator.unwrap_or_default());
                let start = text.len();
                text.extend(&template[token.range]);
                text.push(END);
                tokens.push(Token {
                    range: start..text.len(),
                    continues_phrase: separator.is_some(),
                });
            },
        );
        text.make_ascii_lowercase();
    }

    /// With repeats.
    pub fn words(&self) -> impl Iterator<Item = &[u8]> {
        self.tokens.iter().map(|token| self.word(token))
    }

    fn word(&self, token: &Token) -> &[u8] {
        &self.text[token.range.start..token.range.end - 1]
    }

    /// The longest phrase from each word that starts one, in their order. A token that is masked in
    /// some places starts none, since it would be counted in only some rows.
    pub(super) fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        self.tokens.iter().enumerate().filter_map(|(at, first)| {
            let following = self.tokens[at + 1..].iter().take(PHRASE_TOKENS_MAX - 1);
            let last = following
                .take_while(|token| token.continues_phrase)
                .last()?;
            (stamp_of(self.word(first)) == 0).then_some(first.range.start..last.range.end)
        })
    }

    pub(super) fn key(&self, run: Range<usize>) -> &[u8] {
        &self.text[run]
    }

    /// Each key, with 1 or −1. Those that start with any one phrase of the template add up to 1.
    pub fn for_each_phrase(&mut self, mut visit: impl FnMut(&[u8], i64)) {
        let mut runs = std::mem::take(&mut self.runs);
        runs.clear();
        runs.extend(self.runs());
        runs.sort_unstable_by_key(|run| self.key(run.clone()));
        let mut last: &[u8] = &[];
        for key in runs.iter().map(|run| self.key(run.clone())) {
            if key != last {
                visit(key, 1);
                let same = key.iter().zip(last).take_while(|(a, b)| a == b).count();
                let ends = (0..same).filter(|&at| key[at] == END);
                ends.skip(1)
                    .last()
                    .into_iter()
                    .for_each(|end| visit(&key[..=end], -1));
            }
            last = key;
        }
        self.runs = runs;
    }
}

/// A phrase's key as its name, which is its first two tokens, and its tail.
pub(crate) fn split_phrase(key: &[u8]) -> (&[u8], &[u8]) {
    let second_end = (0..key.len()).filter(|&at| key[at] == END).nth(1);
    key.split_at(second_end.map_or(key.len(), |end| end + 1))
}

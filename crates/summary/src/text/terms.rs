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
    template::{NOT_A_SLOT, SLOT, maskable},
    tokens::for_each_window,
};

use crate::key::List;

/// Follows each token of a key, so that `time` is no prefix of `timed`.
pub(crate) const END: u8 = 0;
/// Ends a key that stands for many rare phrases with that start. It is in no UTF-8.
pub(crate) const CUT: u8 = 0xff;

/// A longer token is no term.
pub(super) const TOKEN_BYTES_MAX: usize = 40;
const PHRASE_TOKENS_MAX: usize = 4;
/// Between two tokens of a phrase. A long dash between spaces is eight.
const SEPARATOR_BYTES_MAX: usize = 8;

/// Finds the terms of one text after another, in the same memory.
#[derive(Default)]
pub(crate) struct TermFinder {
    /// The tokens in lower case, each with its `END`, and what separates those that a phrase may span.
    text: Vec<u8>,
    tokens: Vec<Token>,
}

struct Token {
    /// In `text`, with its `END`.
    range: Range<usize>,
    continues_phrase: bool,
    is_maskable: bool,
}

impl TermFinder {
    pub fn read(&mut self, template: &[u8]) {
        let Self { text, tokens } = self;
        text.clear();
        tokens.clear();
        let mut last_end = None;
        for_each_window(template, |window| {
            let maskable = maskable(window);
            window.for_each(window.at_least(1), |bit, token| {
                if token.len() > TOKEN_BYTES_MAX {
                    last_end = None;
                    return;
                }
                let from = last_end.replace(token.end).filter(|&end| {
                    let separator = &template[end..token.start];
                    separator.len() <= SEPARATOR_BYTES_MAX
                        && !separator
                            .iter()
                            .any(|it| matches!(*it, END | SLOT | NOT_A_SLOT))
                });
                text.extend_from_slice(&template[from.unwrap_or(token.start)..token.end]);
                text.push(END);
                tokens.push(Token {
                    range: text.len() - 1 - token.len()..text.len(),
                    continues_phrase: from.is_some(),
                    is_maskable: maskable & bit != 0,
                });
            });
        });
        text.make_ascii_lowercase();
    }

    /// Every token, without its `END`.
    pub fn tokens(&self) -> impl Iterator<Item = &[u8]> {
        let tokens = self.tokens.iter();
        tokens.map(|it| &self.text[it.range.start..it.range.end - 1])
    }

    /// The keys of the tokens that are never masked. The others are counted row by row.
    pub fn words(&self) -> impl Iterator<Item = &[u8]> {
        let words = self.tokens.iter().filter(|it| !it.is_maskable);
        words.map(|it| &self.text[it.range.clone()])
    }

    pub fn is_maskable(&self, token: usize) -> bool {
        self.tokens[token].is_maskable
    }

    /// The tokens of the longest phrase from each word that starts one. A token that is masked in
    /// some places starts none, since it would be counted in only some rows.
    pub fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        self.tokens.iter().enumerate().filter_map(|(at, first)| {
            let following = self.tokens[at + 1..].iter().take(PHRASE_TOKENS_MAX - 1);
            let more = following.take_while(|token| token.continues_phrase).count();
            (more > 0 && !first.is_maskable).then_some(at..at + 1 + more)
        })
    }

    pub fn key(&self, run: Range<usize>) -> &[u8] {
        &self.text[self.tokens[run.start].range.start..self.tokens[run.end - 1].range.end]
    }

    /// Replaces `key` by that of a run of which only these tokens are kept, and the separator after.
    pub fn write_cut_key(&self, kept: Range<usize>, key: &mut Vec<u8>) {
        self.text[self.tokens[kept.start].range.start..self.tokens[kept.end].range.start]
            .clone_into(key);
        key.push(CUT);
    }
}

/// Visits the keys that count −1, given those of a template's runs. With those, the distinct keys that
/// start with any one phrase add up to 1.
pub(crate) fn for_each_shared_start(mut keys: Vec<&[u8]>, mut visit: impl FnMut(&[u8])) {
    keys.sort_unstable();
    keys.dedup();
    for pair in keys.windows(2) {
        let same = pair[0].iter().zip(pair[1]).take_while(|(a, b)| a == b);
        let ends = same.enumerate().filter(|(_, (byte, _))| **byte == END);
        if let Some((end, _)) = ends.skip(1).last() {
            visit(&pair[0][..=end]);
        }
    }
}

/// A phrase's key as its name, which is its first two tokens, and its tail.
pub(crate) fn split_phrase(key: &[u8]) -> (&[u8], &[u8]) {
    key.split_at(List::Phrases.name_length(key).unwrap_or(key.len()))
}

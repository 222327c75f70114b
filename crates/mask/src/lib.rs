//! Masks card numbers, the values of listed keys and the matches of patterns, in texts and in records.
//!
//! A [`Masker`] is a tenant's [`Masking`], compiled. It lends a [`Scanner`] to each request. For each text of a record:
//!
//! 1. A count of its digits tells whether it may have a card, and one automaton whether any key or pattern occurs. Nearly
//!    every text ends here.
//! 2. `cards`, `keys` and `matches` mark the bytes that those cover. `keys` looks in each of the text's `layers`, and
//!    has `values` read what follows a key.
//! 3. `marks` writes the text again with asterisks, and with the `quotes` that keep JSON valid.
//!
//! `records` visits every text of a span and an origin, and `logs` of a log. They copy only a record in which something is masked.
//!
//! Invariant: the time that a text takes is in proportion to its length. A pattern for which that would not hold is refused.

mod cards;
mod decoded;
mod fields;
mod keys;
mod layers;
mod logs;
mod marks;
mod matches;
mod open_value;
mod patterns;
mod quotes;
mod records;
mod seen;
#[cfg(test)]
mod tests;
mod values;

use std::sync::{Arc, Mutex};

use regex_automata::meta::Cache;
use stratum_extract::cards::{all_in, may_be_in};
use stratum_model::Masking;

pub use self::{
    cards::mask_in_service_name,
    marks::{Kinds, STARS},
    open_value::OpenValue,
    records::MARK_KEY,
};
use self::{
    decoded::Decoded, keys::Key, logs::Relations, marks::Marks, patterns::Pattern, seen::Seen,
};

/// A text in which a key or a pattern occurs is searched once for each.
const KEYS_MAX: usize = 64;
const PATTERNS_MAX: usize = 16;

/// Why a [`Masking`] is refused, in words for its author.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidMasking(String);

/// A [`Masking`] that is ready to use.
pub struct Masker {
    cards: bool,
    keys: Vec<Key>,
    /// Otherwise a text beyond ASCII is folded before it is searched for them.
    are_keys_ascii: bool,
    patterns: Vec<Pattern>,
    /// Matches where any of those two may. `None` if there are none.
    any: Option<Pattern>,
    /// What earlier requests have learnt of that automaton: its states, and the short texts that it does not match.
    caches: Mutex<Vec<(Cache, Seen)>>,
}

/// Masks the records of one request.
pub struct Scanner {
    masker: Arc<Masker>,
    cache: Option<(Cache, Seen)>,
    /// Of what it has masked since [`Self::take_kinds`].
    kinds: Kinds,
    /// The keys of the maps around the value at hand, each with a dot after it.
    path: String,
    /// What the body of the last log has left open. The next is taken to be of the same writer.
    pub open_value: Option<OpenValue>,
    /// The same, of the last text in which a key was found.
    last_opened: Option<OpenValue>,
    relations: Relations,
    /// The value at hand is an id, whatever its digits are.
    spares_cards: bool,
    /// The value at hand is the line that its log was parsed from.
    is_line: bool,
    /// Room for the text of a number.
    number: String,
}

impl Masker {
    /// Refuses a `masking` that is wrong, or that could make writes slow. That can take a second.
    pub fn check(masking: &Masking) -> Result<(), InvalidMasking> {
        let masker = Self::new(masking)?;
        for (pattern, text) in std::iter::zip(&masker.patterns, &masking.patterns) {
            pattern.check_cost().map_err(|it| of_pattern(text, &it))?;
        }
        Ok(())
    }

    /// It does not fail for one that has passed [`Self::check`].
    pub fn new(masking: &Masking) -> Result<Self, InvalidMasking> {
        if masking.keys.len() > KEYS_MAX || masking.patterns.len() > PATTERNS_MAX {
            return Err(InvalidMasking(format!(
                "there may be {KEYS_MAX} keys and {PATTERNS_MAX} patterns"
            )));
        }
        let keys = masking.keys.iter().map(|it| Key::new(it));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let (mut patterns, mut all) = (Vec::new(), Vec::from_iter(keys.iter().map(Key::tree)));
        for text in &masking.patterns {
            let tree = patterns::parse(text).map_err(|it| of_pattern(text, &it))?;
            patterns.push(Pattern::new(vec![tree.clone()]).map_err(|it| of_pattern(text, &it))?);
            all.push(tree);
        }
        let any = (!all.is_empty()).then(|| Pattern::new(all)).transpose();
        Ok(Self {
            cards: masking.cards,
            are_keys_ascii: keys.iter().all(Key::is_ascii),
            keys,
            patterns,
            any: any.map_err(|it| InvalidMasking(format!("all the patterns as one: {it}")))?,
            caches: Mutex::default(),
        })
    }

    /// With what it has learnt of its automata, which grows as it is used.
    pub fn memory_bytes(&self) -> usize {
        let of_cache = |it: &(Cache, Seen)| it.0.memory_usage() + Seen::BYTES;
        let caches = self
            .caches
            .lock()
            .map_or(0, |all| all.iter().map(of_cache).sum());
        let patterns = self
            .patterns
            .iter()
            .chain(&self.any)
            .map(Pattern::memory_bytes);
        size_of::<Self>() + size_of_val(&self.keys[..]) + caches + patterns.sum::<usize>()
    }

    pub fn scanner(self: &Arc<Self>) -> Scanner {
        let used = self.caches.lock().ok().and_then(|mut it| it.pop());
        Scanner {
            cache: used.or_else(|| Some((self.any.as_ref()?.new_cache(), Seen::default()))),
            masker: self.clone(),
            kinds: Kinds::default(),
            path: String::new(),
            open_value: None,
            last_opened: None,
            relations: Relations::default(),
            spares_cards: false,
            is_line: false,
            number: String::new(),
        }
    }
}

fn text_of(masked: Vec<u8>) -> String {
    String::from_utf8(masked).expect("only whole characters are marked")
}

fn of_pattern(text: &str, reason: &str) -> InvalidMasking {
    let start = &text[..text.floor_char_boundary(80)];
    InvalidMasking(format!("the pattern `{start}` is refused: {reason}"))
}

impl Scanner {
    /// `None` if it has nothing to mask.
    pub fn text(&mut self, text: &str) -> Option<String> {
        let may_match = self.may_match(text.as_bytes());
        self.text_that(may_match, text)
    }

    /// The same for bytes, which need not be UTF-8.
    pub fn bytes(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        let may_match = self.may_match(bytes);
        self.bytes_that(may_match, bytes)
    }

    /// What it has masked since the last call.
    pub fn take_kinds(&mut self) -> Kinds {
        std::mem::take(&mut self.kinds)
    }

    /// Whether a key or a pattern may occur in it.
    #[inline]
    fn may_match(&mut self, text: &[u8]) -> bool {
        let any = self.masker.any.as_ref().zip(self.cache.as_mut());
        any.is_some_and(|(any, (cache, seen))| {
            let mut is_in = |text: &[u8]| {
                let must_fold = || !self.masker.are_keys_ascii && !text.is_ascii();
                any.is_in(text, cache)
                    || must_fold() && any.is_in(&Decoded::folded(text).text, cache)
            };
            seen.unless_known(text, || {
                is_in(text) || Decoded::of_all_escapes(text).is_some_and(|it| is_in(&it.text))
            })
        })
    }

    #[inline]
    fn text_that(&mut self, may_match: bool, text: &str) -> Option<String> {
        self.bytes_that(may_match, text.as_bytes()).map(text_of)
    }

    #[inline]
    fn bytes_that(&mut self, may_match: bool, text: &[u8]) -> Option<Vec<u8>> {
        (may_match || self.may_have_card(text))
            .then(|| self.mask(text, may_match, Marks::default()))?
    }

    #[inline]
    fn may_have_card(&self, text: &[u8]) -> bool {
        self.masker.cards && !self.spares_cards && may_be_in(text)
    }

    /// Takes out of the `text` what it finds there, and what has these `other_marks`.
    fn mask(&mut self, text: &[u8], may_match: bool, other_marks: Marks) -> Option<Vec<u8>> {
        let mut marks = self.marks_of(text, may_match);
        marks.add_part(text, &other_marks, |it| it);
        (!marks.is_empty()).then(|| {
            self.note_marked(text, &marks);
            marks.apply(text, &quotes::needed(text, &marks))
        })
    }

    fn marks_of(&mut self, text: &[u8], may_match: bool) -> Marks {
        let mut marks = Marks::default();
        if may_match {
            let path = keys::path_of(self.outer_path());
            let opened = keys::mark(&self.masker.keys, &path, text, self.is_line, &mut marks);
            self.last_opened = opened.or_else(|| self.opened_within_docker(text));
            self.kinds.keys |= marks.take_news();
            matches::mark(&self.masker.patterns, text, &mut marks);
            self.kinds.patterns |= marks.take_news();
        }
        if self.may_have_card(text) {
            cards::mark(text, all_in(text), &mut marks);
            self.kinds.cards |= marks.take_news();
        }
        marks
    }

    fn note_marked(&mut self, text: &[u8], marks: &Marks) {
        if let Some(texts) = &mut self.relations.marked_texts {
            // Each byte keeps its place, and so its mark.
            let mut valid = String::new();
            for chunk in text.utf8_chunks() {
                valid.push_str(chunk.valid());
                valid.extend(chunk.invalid().iter().map(|_| '?'));
            }
            texts.push((valid, marks.clone()));
        }
    }

    /// The end of the path, which is longer than any listed key.
    fn outer_path(&self) -> &str {
        &self.path[self
            .path
            .ceil_char_boundary(self.path.len().saturating_sub(256))..]
    }
}

impl Drop for Scanner {
    fn drop(&mut self) {
        if let Ok(mut caches) = self.masker.caches.lock() {
            caches.extend(self.cache.take());
        }
    }
}

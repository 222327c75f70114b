//! Masks card numbers, the values of listed keys and the matches of patterns, in texts and in records.
//!
//! A [`Masker`] is a tenant's [`Masking`], compiled. It lends a [`Scanner`] to each request. For each text of a record:
//!
//! 1. `cards` looks for card numbers, and one automaton tells whether any key or pattern occurs. Nearly every text ends here.
//! 2. `keys` and `patterns` say which bytes those cover, in the text as it is and with its `escapes` read.
//! 3. `marks` writes the text again, with asterisks for the bytes that any of the three has marked.
//!
//! `records` visits every text of a log, a span and their origin, and copies only a record in which something is masked.
//!
//! Invariant: the time that a text takes is in proportion to its length. A pattern for which that would not hold is refused.

mod cards;
mod escapes;
mod keys;
mod marks;
mod patterns;
mod records;
mod seen;
#[cfg(test)]
mod tests;

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use regex_automata::meta::Cache;
use stratum_model::Masking;

pub use self::{
    cards::first_card,
    keys::OpenValue,
    marks::Kinds,
    records::{MARK_KEY, reveals_masked_text},
};
use self::{
    escapes::Unescaped,
    keys::Key,
    marks::{Mark, Marks},
    patterns::Pattern,
    seen::Seen,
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
            keys,
            patterns,
            any: any.map_err(|it| InvalidMasking(format!("all the patterns as one: {it}")))?,
            caches: Mutex::default(),
        })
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
            number: String::new(),
        }
    }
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
            seen.unless_known(text, || {
                any.is_in(text, cache)
                    || Unescaped::of(text).is_some_and(|it| any.is_in(&it.text, cache))
            })
        })
    }

    #[inline]
    fn text_that(&mut self, may_match: bool, text: &str) -> Option<String> {
        let masked = self.bytes_that(may_match, text.as_bytes())?;
        Some(String::from_utf8(masked).expect("only whole characters are marked"))
    }

    #[inline]
    fn bytes_that(&mut self, may_match: bool, text: &[u8]) -> Option<Vec<u8>> {
        let may_have_card = self.masker.cards && cards::may_be_in(text);
        (may_have_card || may_match).then(|| self.mask(text, may_have_card, may_match))?
    }

    fn mask(&mut self, text: &[u8], may_have_card: bool, may_match: bool) -> Option<Vec<u8>> {
        let outer = self.outer_path().to_ascii_lowercase();
        let (mut marks, masker, kinds) = (Marks::of(text), &self.masker, &mut self.kinds);
        if may_have_card {
            cards::mark(text, &mut marks);
            kinds.cards |= marks.take_news();
        }
        if !may_match {
            return marks.apply();
        }
        let unescaped = Unescaped::of(text);
        for form in [None].into_iter().chain(unescaped.iter().map(Some)) {
            let text = form.map_or(text, |it| &it.text);
            let place = |bytes: Range<usize>| form.map_or(bytes.clone(), |it| it.place_of(bytes));
            keys::for_each_value(&masker.keys, &outer, text, |it| {
                self.last_opened = self.last_opened.or(OpenValue::at(text, &it));
                marks.add(place(it), Mark::Secret)
            });
            kinds.keys |= marks.take_news();
            for pattern in &masker.patterns {
                pattern.for_each_match(text, |it| marks.add(place(it), Mark::Secret));
            }
            kinds.patterns |= marks.take_news();
        }
        marks.apply()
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

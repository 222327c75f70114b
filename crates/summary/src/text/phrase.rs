//! A word or a phrase that is searched for, and what terms and templates can tell of it.

use memchr::{memchr2_iter, memmem::Finder};
use stratum_format::template::{NOT_A_SLOT, SLOT, joins, mask_needle, stamp_of};
use stratum_model::token::{Needle, is_token_byte};

use super::{END, ShortToken, TermFinder};
use crate::{Term, Truth};

/// The needle of a `has_token(body, …)`.
#[derive(Clone, Debug)]
pub struct Phrase {
    needle: Needle,
    /// Whether a slot could hide part of it.
    may_be_masked: bool,
    /// A template in lower case that may hold it has this: all of it, or else the longest of its words
    /// that no slot could hide.
    unmasked: Finder<'static>,
    term: Option<Term>,
}

impl Phrase {
    /// `None` if it has no token, or a byte that templates use for themselves.
    pub fn new(text: &str) -> Option<Self> {
        let needle = Needle::new(text).ok()?;
        let text = needle.as_bytes();
        if text.contains(&SLOT) || text.contains(&NOT_A_SLOT) {
            return None;
        }
        let template = mask_needle(&needle);
        // If it starts with a word, it is masked alike wherever it occurs.
        let may_be_masked = stamp_of(leading_token(text)) != 0 || template != text;
        let words = text.split(|&byte| !is_token_byte(byte));
        let unmasked = words.filter(|it| !it.is_empty() && stamp_of(it) == 0);
        let longest = unmasked.max_by_key(|it| it.len()).unwrap_or(&[]);
        Some(Self {
            unmasked: Finder::new(if may_be_masked { longest } else { text }).into_owned(),
            term: best_term(text, &template),
            may_be_masked,
            needle,
        })
    }

    /// As it is compared.
    pub fn text(&self) -> &[u8] {
        self.needle.as_bytes()
    }

    /// The term that it is, or failing that the longest that every matching row has.
    pub fn term(&self) -> Option<&Term> {
        self.term.as_ref()
    }

    /// Whether a template could hide part of it, and so be unable to tell.
    pub fn may_be_masked(&self) -> bool {
        self.may_be_masked
    }

    /// Whether the rows hold it that have this value in a data file's column of templates.
    pub fn is_in_template(&self, template: &[u8]) -> Truth {
        self.is_in(template, &[])
    }

    /// For templates that lie end to end, each from one of `offsets` to the next: false for most of
    /// those that cannot hold it. One search of them all is several times quicker than one of each.
    pub fn may_be_in_each(&self, templates: &[u8], offsets: &[i32]) -> Vec<bool> {
        let (templates, length) = (templates.to_ascii_lowercase(), self.unmasked.needle().len());
        let mut may_hold = vec![length == 0; offsets.len() - 1];
        let mut next = 0;
        while length > 0
            && next < may_hold.len()
            && let Some(found) = self.unmasked.find(&templates[offsets[next] as usize..])
        {
            let at = offsets[next] + found as i32;
            next += offsets[next + 1..].partition_point(|&end| end <= at);
            if let Some(it) = may_hold.get_mut(next) {
                *it = true;
            }
            next += 1;
        }
        may_hold
    }

    /// Whether the rows of a template hold it. A slot without a stamp may hide anything.
    pub(crate) fn is_in(&self, template: &[u8], stamps: &[u32]) -> Truth {
        let template = &template.to_ascii_lowercase()[..];
        match self.needle.is_in_lower_case(template) {
            true => Truth::TRUE,
            false => self.is_hidden_in(template, stamps),
        }
    }

    /// Where it first ends in a template in lower case, given that it ends nowhere before `known`.
    pub(crate) fn end_in(&self, template: &[u8], known: usize) -> Option<usize> {
        let length = self.text().len();
        Some(
            self.needle
                .find_in_lower_case(template, known.saturating_sub(length))?
                + length,
        )
    }

    /// For a template in lower case that does not show it.
    pub(crate) fn is_hidden_in(&self, template: &[u8], stamps: &[u32]) -> Truth {
        let (needle, mut slots) = (self.needle.as_bytes(), 0);
        let may_start_at = |at: usize| {
            let stamps = stamps.get(slots..).unwrap_or_default();
            slots += usize::from(template[at] == SLOT);
            (at == 0 || !is_token_byte(template[at - 1]))
                && may_start_with(&template[at..], stamps, needle)
        };
        let may_hide = self.may_be_masked && self.unmasked.find(template).is_some();
        match may_hide && memchr2_iter(SLOT, needle[0], template).any(may_start_at) {
            true => Truth::TRUE | Truth::FALSE,
            false => Truth::FALSE,
        }
    }
}

/// Whether some filling of the template's slots, as their stamps allow, starts with the needle.
///
/// A slot takes every token that could have joined it, so there is nothing to try in two ways.
fn may_start_with(template: &[u8], stamps: &[u32], mut needle: &[u8]) -> bool {
    let mut stamps = stamps.iter();
    for &byte in template {
        match needle {
            [] => return !is_token_byte(byte),
            _ if byte == SLOT => {
                let (stamp, mut token) =
                    (stamps.next().unwrap_or(&u32::MAX), leading_token(needle));
                loop {
                    if stamp & stamp_of(token) == 0 {
                        return false;
                    }
                    needle = &needle[token.len()..];
                    let Some(next) = joined_token(needle) else {
                        break;
                    };
                    (token, needle) = (next, &needle[1..]);
                }
            }
            [first, rest @ ..] if *first == byte => needle = rest,
            _ => return false,
        }
    }
    needle.is_empty()
}

/// The token that joins a slot which has reached the start of `text`, if one does.
fn joined_token(text: &[u8]) -> Option<&[u8]> {
    let (_, rest) = text.split_first().filter(|(byte, _)| joins(**byte))?;
    Some(leading_token(rest)).filter(|token| stamp_of(token) != 0)
}

fn leading_token(text: &[u8]) -> &[u8] {
    &text[..text.iter().take_while(|&&byte| is_token_byte(byte)).count()]
}

/// Only a term that is counted wherever it occurs will do: a word that is never masked, a short
/// token, or a run that starts with such a word and that masking leaves whole.
fn best_term(needle: &[u8], template: &[u8]) -> Option<Term> {
    let mut finder = TermFinder::default();
    finder.read(needle);
    let is_counted =
        |word: &&[u8]| stamp_of(word) == 0 || ShortToken::of(word, stamp_of(word)).is_some();
    let word = finder
        .tokens()
        .filter(is_counted)
        .max_by_key(|word| word.len());
    let word = word.map(|word| Term::word(word, word == needle));
    finder.read(template);
    let run = finder
        .runs()
        .map(|run| finder.key(run))
        .max_by_key(|key| key.len());
    let is_whole = |key: &[u8]| key.iter().filter(|&&byte| byte != END).eq(needle);
    run.map(|key| Term::phrase(key, is_whole(key))).or(word)
}

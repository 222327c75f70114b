//! Merges masked texts that differ only in words that turn out to be values.
//!
//! 1. Blank out one word of a text. If enough texts become the same, that is a candidate pattern.
//!    Doing so again to the candidates finds patterns with two and three such words.
//! 2. Take the candidates that match the most texts first. Each gets the texts that no earlier one
//!    took, and notes the earlier ones that it overlaps.
//! 3. A text that no candidate took is a pattern by itself.
//!
//! Invariant: each text is in one group, and a group's texts are exactly those that match its
//! pattern and none of its exceptions. Tested by `a_pattern_finds_exactly_its_texts`.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use ahash::{HashMap, HashSet, RandomState};

use crate::mask::{SEPARATORS, VALUE, is_separator};

/// Stands for any one word of a masked text.
pub const ANY_WORD: &str = "<_>";
/// Two different words are often two events, such as `opened` and `closed`. Three are seldom.
/// So each word that is seen in a place adds to its evidence, and this much makes the place a slot.
const EVIDENCE_MIN: usize = 6;
const EVIDENCE_OF_WORD: usize = 2;
/// Of a word that is no plain language, such as a path or `OfflineReplica`, or that follows a `=`.
const EVIDENCE_OF_NAME: usize = 3;
/// A masked value already shows that the place varies.
const EVIDENCE_OF_VALUE: usize = 4;
/// In a shorter text a name is likely to be what the message is about.
const WORDS_BESIDE_NAME_MIN: usize = 3;
/// With fewer fixed words, a pattern would say nothing.
const FIXED_WORDS_MIN: usize = 2;
const ANY_WORDS_MAX: usize = 3;
/// Of a pattern with its exceptions, which must fit in a search even if every byte is escaped.
const GROUP_BYTES_MAX: usize = 3500;

/// Masked texts that a person would call the same message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub pattern: String,
    /// The patterns of other groups, which took some of the texts that this one matches.
    pub exceptions: Vec<String>,
    /// Places in the list of texts.
    pub members: Vec<usize>,
}

impl Group {
    /// Whether a search can spell it.
    pub fn is_short_enough(&self) -> bool {
        let exceptions = self.exceptions.iter().map(|it| it.len() + 16);
        self.pattern.len() + exceptions.sum::<usize>() <= GROUP_BYTES_MAX
    }
}

/// `texts` are masked, and distinct.
pub fn group(texts: &[&str]) -> Vec<Group> {
    let (mut groups, mut owners) = (Vec::<Group>::new(), vec![None; texts.len()]);
    for (pattern, matched) in matches(&candidates(texts), texts) {
        let overlapped: BTreeSet<usize> = matched.iter().filter_map(|&it| owners[it]).collect();
        let exceptions: Vec<_> = overlapped
            .iter()
            .map(|&it| groups[it].pattern.clone())
            .collect();
        let members: Vec<_> = matched
            .into_iter()
            .filter(|&it| owners[it].is_none())
            .collect();
        let group = Group {
            pattern,
            exceptions,
            members,
        };
        // An exception must not also match a text that is left to this group. It cannot: it would
        // have taken that text.
        if group.members.len() > 1 && group.is_short_enough() {
            group
                .members
                .iter()
                .for_each(|&member| owners[member] = Some(groups.len()));
            groups.push(group);
        }
    }
    let alone = (0..texts.len()).filter(|&it| owners[it].is_none());
    groups.extend(alone.map(|it| Group {
        pattern: texts[it].to_owned(),
        exceptions: Vec::new(),
        members: vec![it],
    }));
    groups
}

/// A regular expression for the masked texts that `pattern` matches. `None` if it matches only
/// itself.
pub fn regex_of(pattern: &str) -> Option<String> {
    let escape = |text: &str| {
        let escape = |it| {
            if r"\.+*?()|[]{}^$".contains(it) {
                vec!['\\', it]
            } else {
                vec![it]
            }
        };
        text.chars().flat_map(escape).collect::<String>()
    };
    let pieces: Vec<_> = pattern.split(ANY_WORD).map(escape).collect();
    (pieces.len() > 1).then(|| format!("^{}$", pieces.join(&format!("[^{SEPARATORS}]+"))))
}

fn candidates(texts: &[&str]) -> Vec<String> {
    let mut all = one_word_blanked(texts);
    let mut newest = 0;
    for _ in 1..ANY_WORDS_MAX {
        let more = one_word_blanked(&all[newest..].iter().map(String::as_str).collect::<Vec<_>>());
        newest = all.len();
        all.extend(more);
    }
    all
}

/// Each pattern that enough of `texts` turn into when one of their words is blanked out.
fn one_word_blanked(texts: &[&str]) -> Vec<String> {
    // A collision would only propose a candidate that matches too few texts.
    let hasher = RandomState::with_seeds(1, 2, 3, 4);
    let (mut values, mut found) = (HashMap::<u64, usize>::default(), BTreeSet::new());
    for text in texts {
        let words = words(text);
        let is_fixed = |word: &Range<usize>| {
            let word = &text[word.clone()];
            word != VALUE && word != ANY_WORD && word.chars().any(char::is_alphabetic)
        };
        let fixed = words.iter().filter(|word| is_fixed(word)).count();
        for word in &words {
            let (before, after) = (&text[..word.start], &text[word.end..]);
            let (word, others) = (&text[word.clone()], fixed - usize::from(is_fixed(word)));
            let is_key = after.starts_with('=') || after.starts_with("\":");
            // A different frame is a different stack.
            if before.contains('\n') {
                break;
            } else if is_key || word == ANY_WORD || others < FIXED_WORDS_MIN || is_exception(word) {
                continue;
            }
            let weight = if word.trim_end_matches(',') == VALUE {
                EVIDENCE_OF_VALUE
            } else if before.ends_with('=') || others >= WORDS_BESIDE_NAME_MIN && is_name(word) {
                EVIDENCE_OF_NAME
            } else {
                EVIDENCE_OF_WORD
            };
            let count = values.entry(hasher.hash_one((before, after))).or_default();
            if (EVIDENCE_MIN - weight..EVIDENCE_MIN).contains(count) {
                found.insert([before, ANY_WORD, after].concat());
            }
            *count += weight;
        }
    }
    found.into_iter().collect()
}

fn is_exception(word: &str) -> bool {
    let name = word.trim_end_matches(|it: char| !it.is_alphabetic());
    name.ends_with("Exception") || name.len() > 5 && name.ends_with("Error")
}

/// Whether it has punctuation inside, or a capital after a small letter.
fn is_name(word: &str) -> bool {
    let inside = word.trim_matches(|it: char| !it.is_alphabetic());
    let is_hump = |pair: &[u8]| pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase();
    word.contains(VALUE)
        || inside.contains(|it: char| !it.is_alphabetic() && it != '\'')
        || inside.as_bytes().windows(2).any(is_hump)
}

/// Each pattern with the texts that it matches, those with the most first.
fn matches(patterns: &[String], texts: &[&str]) -> Vec<(String, Vec<usize>)> {
    // By the number of words: which of them some pattern has blanked out.
    let mut blanks = HashMap::<usize, HashSet<Vec<usize>>>::default();
    for pattern in patterns {
        let words = words(pattern);
        let places = (0..words.len()).filter(|&it| &pattern[words[it].clone()] == ANY_WORD);
        blanks
            .entry(words.len())
            .or_default()
            .insert(places.collect());
    }
    let mut matched: HashMap<_, _> = patterns.iter().map(|it| (it.clone(), Vec::new())).collect();
    for (index, &text) in texts.iter().enumerate() {
        let words = words(text);
        for places in blanks.get(&words.len()).into_iter().flatten() {
            let mut blanked = text.to_owned();
            places
                .iter()
                .rev()
                .for_each(|&it| blanked.replace_range(words[it].clone(), ANY_WORD));
            if let Some(members) = matched.get_mut(&blanked) {
                members.push(index);
            }
        }
    }
    let mut matched: Vec<_> = matched.into_iter().collect();
    // Of two that match as many, the one that keeps more of their words.
    matched.sort_by_cached_key(|(pattern, members)| {
        (
            Reverse(members.len()),
            pattern.matches(ANY_WORD).count(),
            pattern.clone(),
        )
    });
    matched
}

fn words(text: &str) -> Vec<Range<usize>> {
    let (mut words, mut start) = (Vec::new(), 0);
    for (at, separator) in text.match_indices(is_separator).chain([(text.len(), "")]) {
        words.extend((at > start).then_some(start..at));
        start = at + separator.len();
    }
    words
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use regex::Regex;

    use super::*;

    #[track_caller]
    fn check(texts: &[&str], expected: &[&str]) {
        assert_eq!(
            group(texts)
                .iter()
                .map(|it| &it.pattern)
                .collect::<Vec<_>>(),
            expected
        );
    }

    #[test]
    fn three_values_make_a_slot() {
        check(
            &["user al is in", "user bo is in", "user cy is in"],
            &["user <_> is in"],
        );
        check(&["user <*> is in", "user bo is in"], &["user <_> is in"]);
        let two = ["the door opened", "the door closed"];
        check(&two, &two);
    }

    #[test]
    fn two_names_make_a_slot() {
        check(
            &["could not open /etc/a", "could not open b.txt"],
            &["could not open <_>"],
        );
        check(
            &["it is state=up", "it is state=down"],
            &["it is state=<_>"],
        );
        let short = ["now in onStart", "now in onStop"];
        check(&short, &short);
    }

    #[test]
    fn what_tells_events_apart_stays() {
        for texts in [
            ["payment made", "payment failed", "payment refunded"],
            [
                "job threw IOException",
                "job threw KeyError",
                "job threw a.OddException:",
            ],
            ["set up a=<*>", "set up b=<*>", "set up c=<*>"],
            [
                "it broke\nat a.b(<*>)",
                "it broke\nat a.c(<*>)",
                "it broke\nat a.d(<*>)",
            ],
        ] {
            check(&texts, &texts);
        }
    }

    #[test]
    fn two_words_may_vary() {
        let names = ["al", "bo", "cy"];
        let texts: Vec<_> = names
            .iter()
            .flat_map(|a| names.map(|b| format!("{a} paid {b} back")))
            .collect();
        check(
            &texts.iter().map(String::as_str).collect::<Vec<_>>(),
            &["<_> paid <_> back"],
        );
    }

    proptest! {
        #[test]
        fn a_pattern_finds_exactly_its_texts(
            messages in prop::collection::vec(r"(do|re|mi|7|<_>|\(a\))([ ,\n中](do|re|mi|7)){3}", 0..150)
        ) {
            let masked = |message: &String| {
                let mut masked = String::new();
                crate::mask(message, &mut masked);
                masked
            };
            let texts: BTreeSet<_> = messages.iter().map(masked).collect();
            let texts: Vec<_> = texts.iter().map(String::as_str).collect();
            let found_by = |pattern: &String| -> BTreeSet<usize> {
                let regex = regex_of(pattern).map(|it| Regex::new(&it).unwrap());
                let finds = |text| regex.as_ref().map_or(text == pattern, |it| it.is_match(text));
                (0..texts.len()).filter(|&it| finds(texts[it])).collect()
            };
            let mut all = Vec::new();
            for Group { pattern, exceptions, members } in group(&texts) {
                let left_out = exceptions.iter().flat_map(found_by).collect();
                prop_assert_eq!(&Vec::from_iter(&found_by(&pattern) - &left_out), &members);
                all.extend(members);
            }
            all.sort();
            prop_assert_eq!(all, Vec::from_iter(0..texts.len()));
        }
    }
}

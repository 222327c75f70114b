//! Merges masked texts that differ only in words that turn out to be values.
//!
//! 1. Blank out one word of a text. If enough texts become the same, that is a candidate pattern.
//!    Doing so again to the candidates finds patterns with two and three such words.
//! 2. Take the candidates that match the most texts first. Each gets the texts that no earlier one
//!    took, and notes the earlier ones that it overlaps.
//! 3. A text that no candidate took is a pattern by itself.
//!
//! Lines with a dozen fields of a few values each have millions of candidates. So each round of the
//! first step keeps only so many: those with the most evidence, and equally many for each length of
//! text, so that one such kind of line does not crowd out the others.
//!
//! Invariant: each text is in one group, and a group's texts are exactly those that match its
//! pattern and none of its exceptions. Tested by `a_pattern_finds_exactly_its_texts`.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use ahash::{HashMap, HashSet, RandomState};
use stratum_memory::checkpoint;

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
/// Of the candidates of one round.
const CANDIDATE_BYTES_MAX: usize = 8 << 20;
/// The evidence for so many words is gathered at a time, in about 35 MB.
const WORDS_PER_PASS: usize = 800_000;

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
        checkpoint();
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

/// A text with one of its words blanked out.
#[derive(Clone, Copy)]
struct Blanked {
    text: u32,
    /// Of the word, among the text's.
    place: u16,
    evidence: u16,
}

/// The patterns that enough of `texts` turn into when one of their words is blanked out.
fn one_word_blanked(texts: &[&str]) -> Vec<String> {
    let lengths = Vec::from_iter(texts.iter().map(|text| words(text).len()));
    let passes = lengths.iter().sum::<usize>().div_ceil(WORDS_PER_PASS);
    let mut found = Vec::new();
    for pass in 0..passes {
        // Texts can become the same only if they are equally long, and lose the same word.
        let all = gather_evidence(texts, |length, place| (length + place) % passes == pass);
        let is_slot = |(_, it): &(u64, Blanked)| usize::from(it.evidence) >= EVIDENCE_MIN;
        found.extend(all.into_iter().filter(is_slot));
    }
    let length = |it: &Blanked| lengths[it.text as usize];
    found.sort_unstable_by_key(|(hash, it)| (length(it), Reverse(it.evidence), *hash));
    let of_one_length = found.chunk_by(|a, b| length(&a.1) == length(&b.1));
    let mut ranked = Vec::from_iter(of_one_length.flat_map(|all| all.iter().enumerate()));
    ranked.sort_by_key(|(rank, _)| *rank);
    let mut bytes = 0;
    let patterns = ranked.into_iter().map(|(_, (_, it))| {
        let text = texts[it.text as usize];
        let word = &words(text)[usize::from(it.place)];
        [&text[..word.start], ANY_WORD, &text[word.end..]].concat()
    });
    let fits = |pattern: &String| {
        bytes += pattern.len();
        bytes <= CANDIDATE_BYTES_MAX
    };
    patterns.take_while(fits).collect()
}

/// By the hash of what is left, for the words of which `is_wanted` holds. That is given the number of
/// a text's words, and the place of one.
fn gather_evidence(
    texts: &[&str],
    is_wanted: impl Fn(usize, usize) -> bool,
) -> HashMap<u64, Blanked> {
    // A collision would only propose a candidate that matches too few texts.
    let hasher = RandomState::with_seeds(1, 2, 3, 4);
    let mut all = HashMap::<u64, Blanked>::default();
    for (number, text) in texts.iter().enumerate() {
        checkpoint();
        let words = words(text);
        let is_fixed = |word: &Range<usize>| {
            let word = &text[word.clone()];
            word != VALUE && word != ANY_WORD && word.chars().any(char::is_alphabetic)
        };
        let fixed = words.iter().filter(|word| is_fixed(word)).count();
        let places = (0..words.len()).filter(|&place| is_wanted(words.len(), place));
        for (place, word) in places.map(|place| (place, &words[place])) {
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
            let blanked = all
                .entry(hasher.hash_one((before, after)))
                .or_insert(Blanked {
                    text: number as u32,
                    place: place as u16,
                    evidence: 0,
                });
            blanked.evidence = blanked.evidence.saturating_add(weight as u16);
        }
    }
    all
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
    let mut blanked = String::new();
    for (index, &text) in texts.iter().enumerate() {
        checkpoint();
        let words = words(text);
        for places in blanks.get(&words.len()).into_iter().flatten() {
            let mut copied = 0;
            blanked.clear();
            for word in places.iter().map(|&it| &words[it]) {
                blanked.extend([&text[copied..word.start], ANY_WORD]);
                copied = word.end;
            }
            blanked.push_str(&text[copied..]);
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

    #[test]
    fn lines_of_many_fields_are_merged_in_bounded_memory() {
        let filler = "com.example.gateway.http.RequestLoggingFilter ".repeat(8);
        let line = |bits: usize| {
            let field = |at| {
                format!(
                    "f{}={}",
                    char::from(b'a' + at),
                    ["on", "off"][bits >> at & 1]
                )
            };
            format!(
                "{filler}served {}",
                Vec::from_iter((0..12).map(field)).join(" ")
            )
        };
        let others = ["al", "bo", "cy"].map(|name| format!("user {name} is in"));
        let texts = Vec::from_iter((0..1 << 12).map(line).chain(others));
        let texts = Vec::from_iter(texts.iter().map(String::as_str));
        let (groups, peak_bytes) = stratum_fuzz::peak_bytes(0, || group(&texts));
        assert!(peak_bytes < 80 << 20, "{peak_bytes} bytes");
        assert!(groups.iter().any(|it| it.pattern == "user <_> is in"));
        let members: usize = groups.iter().map(|it| it.members.len()).sum();
        assert_eq!(members, texts.len());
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

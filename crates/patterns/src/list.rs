//! Finds the first of a list of patterns that a masked text matches.
//!
//! With it a scan can count rows by a bounded number of patterns, however many different texts they
//! have. The list is a trie of words, in which [`ANY_WORD`] is one more branch.

use ahash::HashMap;

use crate::{ANY_WORD, mask::is_separator};

/// Patterns, in the order in which they are tried.
#[derive(Debug)]
pub struct PatternList {
    patterns: Vec<String>,
    /// The first is the root.
    nodes: Vec<Node>,
}

#[derive(Debug, Default)]
struct Node {
    /// By the next word, or the next run of separators.
    next: HashMap<Box<str>, usize>,
    after_any_word: Option<usize>,
    /// The first pattern that ends here.
    pattern: Option<usize>,
}

impl PatternList {
    pub fn new<'a>(patterns: impl Iterator<Item = &'a str>) -> Self {
        let patterns = Vec::from_iter(patterns.map(str::to_owned));
        let mut nodes = vec![Node::default()];
        for (number, pattern) in patterns.iter().enumerate() {
            // A node takes a hundred times the bytes of a short word.
            stratum_memory::checkpoint();
            let (mut at, mut rest) = (0, pattern.as_str());
            while let Some((piece, after)) = split_piece(rest) {
                let new = nodes.len();
                at = match piece {
                    ANY_WORD => *nodes[at].after_any_word.get_or_insert(new),
                    _ => *nodes[at].next.entry(piece.into()).or_insert(new),
                };
                nodes.extend((at == new).then(Node::default));
                rest = after;
            }
            nodes[at].pattern.get_or_insert(number);
        }
        Self { patterns, nodes }
    }

    /// It visits each node at most once.
    pub fn first_match(&self, text: &str) -> Option<&str> {
        let (mut first, mut forks, mut next) = (usize::MAX, Vec::new(), Some((0, text)));
        while let Some((at, rest)) = next.or_else(|| forks.pop()) {
            let node = &self.nodes[at];
            next = match split_piece(rest) {
                Some((piece, after)) => {
                    let any = node
                        .after_any_word
                        .filter(|_| !piece.starts_with(is_separator));
                    forks.extend(any.map(|it| (it, after)));
                    node.next.get(piece).map(|&it| (it, after))
                }
                None => {
                    first = first.min(node.pattern.unwrap_or(first));
                    None
                }
            };
        }
        self.patterns.get(first).map(String::as_str)
    }
}

/// Whether some text could match both.
pub fn overlap(one: &str, other: &str) -> bool {
    let (mut one, mut other) = (one, other);
    loop {
        match (split_piece(one), split_piece(other)) {
            (Some(a), Some(b)) => {
                let is_word = |it: &str| !it.starts_with(is_separator);
                if a.0 != b.0 && !([a.0, b.0].contains(&ANY_WORD) && is_word(a.0) && is_word(b.0)) {
                    return false;
                }
                (one, other) = (a.1, b.1);
            }
            (a, b) => return a == b,
        }
    }
}

/// Its first word or run of separators, and the rest.
fn split_piece(text: &str) -> Option<(&str, &str)> {
    let is_run = is_separator(text.chars().next()?);
    let end = text.find(|it| is_separator(it) != is_run);
    Some(text.split_at(end.unwrap_or(text.len())))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use regex::Regex;

    use super::*;

    #[test]
    fn a_query_can_be_stopped_while_it_builds_the_list() {
        let meter = stratum_memory::Meter::with_limit(usize::MAX);
        let mut has_ended = false;
        let work = || {
            meter.stop(stratum_memory::Stopped::Abandoned);
            PatternList::new(["a b"].into_iter());
            has_ended = true;
        };
        assert!(meter.run(work).is_err() && !has_ended);
    }

    proptest! {
        #[test]
        fn the_first_match_is_that_of_the_patterns_searches(
            patterns in prop::collection::vec(r"(do|re|<_>)([ =中](do|re|<_>)){0,2} ?", 0..12),
            text in r"(do|re|mi)([ =中](do|re|mi)){0,2} ?",
        ) {
            let matches = |pattern: &&String| match crate::regex_of(pattern) {
                Some(regex) => Regex::new(&regex).unwrap().is_match(&text),
                None => **pattern == text,
            };
            let matching = Vec::from_iter(patterns.iter().filter(matches).map(String::as_str));
            let list = PatternList::new(patterns.iter().map(String::as_str));
            prop_assert_eq!(list.first_match(&text), matching.first().copied());
            prop_assert!(matching.iter().all(|it| overlap(it, matching[0])));
        }
    }
}

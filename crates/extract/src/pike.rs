//! A search for a regular expression that can be left at any byte.
//!
//! The library's searches cannot be, and one takes at worst the text's length times the pattern's
//! size. This is Pike's simulation of the library's automaton, for long texts that its DFAs cannot settle. It keeps
//! a list of *threads*, each a state with the spans that it has captured, and advances all of them by
//! one byte at a time. The list is in order of preference, so it finds the match that the library would.

use std::{mem, ops::Range};

use regex_automata::{
    MatchKind,
    nfa::thompson::{NFA, State},
    util::{prefilter::Prefilter, primitives::StateID},
};
use regex_syntax::hir::Hir;

/// A step is one thread at one byte. So many take about a millisecond.
const STEPS_PER_CHECK: usize = 1 << 16;

/// An automaton, ready to search with.
#[derive(Debug)]
pub(crate) struct Pike {
    nfa: NFA,
    /// Skips to where a match could start.
    prefilter: Option<Prefilter>,
}

/// A state, and the start and end of the pattern's first group.
type Thread = (StateID, [Option<usize>; 2]);

/// The threads for one position of the text.
struct Threads<'a> {
    nfa: &'a NFA,
    text: &'a [u8],
    list: Vec<Thread>,
    /// By state, the last position at which a thread reached it. A second there would do no better.
    reached: Vec<Option<usize>>,
    stack: Vec<Thread>,
    steps: usize,
}

impl Pike {
    /// The library must have compiled `pattern` before, within a limit on its size.
    pub fn new(pattern: &Hir) -> Self {
        let nfa = NFA::compiler().build_from_hir(pattern);
        Self {
            nfa: nfa.expect("it was compiled before"),
            prefilter: Prefilter::from_hir_prefix(MatchKind::LeftmostFirst, pattern),
        }
    }

    /// `None` if there is no match, or else the first match's first group, if it has one. If `any` will do,
    /// the search ends with the first match to end. It is left as soon as `check` fails.
    pub fn find<E>(
        &self,
        text: &str,
        any: bool,
        mut check: impl FnMut() -> Result<(), E>,
    ) -> Result<Option<Option<Range<usize>>>, E> {
        let mut threads = Threads {
            nfa: &self.nfa,
            text: text.as_bytes(),
            list: Vec::new(),
            reached: vec![None; self.nfa.states().len()],
            stack: Vec::new(),
            steps: 0,
        };
        let (mut current, mut found, mut at) = (Vec::new(), None, 0);
        while at <= text.len() {
            if threads.steps >= STEPS_PER_CHECK {
                threads.steps = 0;
                check()?;
            }
            if threads.list.is_empty() && found.is_some() {
                break;
            } else if let Some(prefilter) =
                self.prefilter.as_ref().filter(|_| threads.list.is_empty())
            {
                let Some(next) = prefilter.find(threads.text, (at..text.len()).into()) else {
                    break;
                };
                at = next.start;
            }
            if found.is_none() && text.is_char_boundary(at) {
                threads.add((self.nfa.start_anchored(), [None; 2]), at);
            }
            mem::swap(&mut current, &mut threads.list);
            let byte = threads.text.get(at).copied();
            for (state, group) in current.drain(..) {
                let next = match self.nfa.state(state) {
                    State::ByteRange { trans } => byte
                        .filter(|&it| trans.matches_byte(it))
                        .map(|_| trans.next),
                    State::Sparse(sparse) => byte.and_then(|it| sparse.matches_byte(it)),
                    State::Dense(dense) => byte.and_then(|it| dense.matches_byte(it)),
                    // A match. The threads after it are less preferred.
                    _ => {
                        found = Some(group[0].zip(group[1]).map(|(start, end)| start..end));
                        break;
                    }
                };
                if let Some(next) = next {
                    threads.add((next, group), at + 1);
                }
            }
            if any && found.is_some() {
                break;
            }
            at += 1;
        }
        Ok(found)
    }
}

impl Threads<'_> {
    /// Adds those that `thread` becomes without reading a byte, in order of preference.
    fn add(&mut self, thread: Thread, at: usize) {
        self.stack.push(thread);
        while let Some((state, mut group)) = self.stack.pop() {
            self.steps += 1;
            if self.reached[state].replace(at) == Some(at) {
                continue;
            }
            match self.nfa.state(state) {
                State::Fail => {}
                &State::Look { look, next } => {
                    let holds = self.nfa.look_matcher().matches(look, self.text, at);
                    self.stack.extend(holds.then_some((next, group)));
                }
                State::Union { alternates } => {
                    self.stack
                        .extend(alternates.iter().rev().map(|&it| (it, group)));
                }
                &State::BinaryUnion { alt1, alt2 } => {
                    self.stack.extend([(alt2, group), (alt1, group)])
                }
                &State::Capture { next, slot, .. } => {
                    // The first two are of the whole match.
                    if let slot @ 2..4 = slot.as_usize() {
                        group[slot - 2] = Some(at);
                    }
                    self.stack.push((next, group));
                }
                _ => self.list.push((state, group)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use regex_automata::meta::Regex;

    use super::*;

    /// Up to so many parts of a pattern.
    fn parts(most: usize) -> impl Strategy<Value = String> {
        let all = r"a é b\x20 . .* .*? ^ $ \b (?-u:\B) | a? a+ [^a] \w{1,2} (?:a|)* (b)";
        let part = prop::sample::select(Vec::from_iter(all.split(' ')));
        prop::collection::vec(part, 0..=most).prop_map(|it| it.concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn it_finds_what_the_library_finds(
            (before, group, repeat, after) in (parts(2), parts(3), "[*?]?", parts(2)),
            texts in prop::array::uniform8("[aé b]{0,8}"),
        ) {
            let pattern = format!("{before}({group}){repeat}{after}");
            let (pike, regex) = (Pike::new(&regex_syntax::parse(&pattern).unwrap()), Regex::new(&pattern).unwrap());
            for text in texts {
                let mut groups = regex.create_captures();
                regex.captures(&text, &mut groups);
                let expected = groups.is_match().then(|| groups.get_group(1).map(|it| it.range()));
                let find = |any| pike.find(&text, any, || Ok::<_, ()>(())).unwrap();
                prop_assert_eq!(find(true).is_some(), expected.is_some());
                prop_assert_eq!(find(false), expected, "{:?}", text);
            }
        }
    }
}

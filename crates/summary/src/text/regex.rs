//! What a template can tell of a regular expression.
//!
//! The pattern's DFA reads the template, and is in a set of states: a slot leads to every state that its
//! contents could reach. If all of them have matched by the end, so has every body, and if none has, no body.
//! Sets and the steps between them are remembered, so a byte or a slot costs one look-up.
//!
//! ```text
//! conn.*refused      connection to <*> refused     true
//!                    connected to <*> in <*>       false, if the slots hid no `u`
//! after 5\d+ms       timeout after <*>             maybe
//! ```

use std::collections::HashMap;

use ahash::RandomState;
use regex_automata::{
    Input, MatchKind,
    hybrid::{
        LazyStateID,
        dfa::{Cache, DFA},
    },
    nfa::thompson::{NFA, WhichCaptures},
};
use regex_syntax::hir::Hir;
use stratum_format::template::SLOT;

use super::{Hidden, template::SECOND_READING};
use crate::Truth;

/// Of the automaton, and of the states that one [`RegexJudge`] keeps.
const BYTES_MAX: usize = 512 << 10;
const SETS_MAX: usize = 512;
/// Of the DFA, for one judge: a few milliseconds. After that, a step that it has not met tells nothing.
const STEPS_MAX: usize = 1 << 19;

/// A pattern that is sought anywhere in a body.
#[derive(Debug)]
pub struct TemplateRegex(DFA);

/// Where the bodies of a template may be, once some of it has been read.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct States {
    /// In order.
    unmatched: Vec<LazyStateID>,
    some_have_matched: bool,
}

/// The number of some [`States`]. `None` if the DFA could not tell.
type Number = Option<u16>;

/// Judges one template after another.
pub(crate) struct RegexJudge<'a> {
    dfa: &'a DFA,
    cache: Cache,
    steps_left: usize,
    /// Each with its truth at the end of a body.
    sets: Vec<(States, Truth)>,
    numbers: HashMap<States, u16, RandomState>,
    /// By set and byte, if it is known.
    after_byte: Vec<[Option<Number>; 256]>,
    /// By set and by the bytes that the slot may hold.
    after_slot: HashMap<(u16, Hidden), Number, RandomState>,
}

impl TemplateRegex {
    /// `None` if it is large, or matches an empty text.
    pub fn new(pattern: &Hir) -> Option<Self> {
        pattern.properties().minimum_len().filter(|&it| it > 0)?;
        let of_nfa = NFA::config()
            .nfa_size_limit(Some(BYTES_MAX / 8))
            .which_captures(WhichCaptures::None);
        let nfa = NFA::compiler().configure(of_nfa).build_from_hir(pattern);
        // States are held by their numbers, which clearing the cache would void.
        let config = DFA::config()
            .match_kind(MatchKind::All)
            .unicode_word_boundary(true)
            .cache_capacity(BYTES_MAX)
            .minimum_cache_clear_count(Some(0));
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa.ok()?);
        dfa.ok().map(Self)
    }
}

impl<'a> RegexJudge<'a> {
    pub fn new(TemplateRegex(dfa): &'a TemplateRegex) -> Self {
        let mut judge = Self {
            dfa,
            cache: dfa.create_cache(),
            steps_left: STEPS_MAX,
            sets: Vec::new(),
            numbers: HashMap::default(),
            after_byte: Vec::new(),
            after_slot: HashMap::default(),
        };
        if let Ok(start) = dfa.start_state_forward(&mut judge.cache, &Input::new("")) {
            judge.number(States {
                unmatched: vec![start],
                some_have_matched: false,
            });
        }
        judge
    }

    /// Whether the bodies of a template match.
    pub fn is_in(&mut self, template: &[u8], stamps: &[u32], hidden: Hidden) -> Truth {
        let end = self.read(template, stamps, hidden);
        end.map_or(Truth::TRUE | Truth::FALSE, |it| {
            self.sets[usize::from(it)].1
        })
    }

    fn read(&mut self, template: &[u8], stamps: &[u32], hidden: Hidden) -> Number {
        let mut set = (!self.sets.is_empty() && !hidden.is_untraceable()).then_some(0)?;
        let mut stamps = stamps.iter();
        for &byte in template {
            set = match (self.after_byte[usize::from(set)][usize::from(byte)], byte) {
                (Some(known), _) => known?,
                (None, SECOND_READING) => break,
                (None, SLOT) => {
                    let key = (set, hidden.in_slot(*stamps.next()?));
                    self.after_slot.get(&key).copied().unwrap_or_else(|| {
                        let next = self.after(set, |this, from| {
                            let first = this.step(&from, key.1.bytes_of_slot())?;
                            this.repeat(first, key.1.bytes_of_slot())
                        });
                        *self.after_slot.entry(key).or_insert(next)
                    })?
                }
                (None, _) => {
                    let next = self.after(set, |this, from| match Hidden::NOT_ASCII.has(byte) {
                        true => this.repeat(from, Hidden::NOT_ASCII.bytes()),
                        false => this.step(&from, [byte].into_iter()),
                    });
                    (*self.after_byte[usize::from(set)][usize::from(byte)].insert(next))?
                }
            };
        }
        Some(set)
    }

    #[cold]
    fn after(&mut self, set: u16, go: impl FnOnce(&mut Self, States) -> Option<States>) -> Number {
        let next = go(self, self.sets[usize::from(set)].0.clone())?;
        self.number(next)
    }

    /// After any one of the bytes.
    fn step(&mut self, from: &States, bytes: impl Iterator<Item = u8>) -> Option<States> {
        let (mut unmatched, mut some_have_matched) = (Vec::new(), from.some_have_matched);
        for byte in bytes {
            self.steps_left = self.steps_left.checked_sub(from.unmatched.len())?;
            for &state in &from.unmatched {
                // A match shows one byte late.
                match self.dfa.next_state(&mut self.cache, state, byte).ok()? {
                    next if next.is_quit() => return None,
                    next if next.is_match() => some_have_matched = true,
                    next => unmatched.push(next),
                }
            }
        }
        unmatched.sort_unstable();
        unmatched.dedup();
        Some(States {
            unmatched,
            some_have_matched,
        })
    }

    /// After any number of the bytes, or none.
    fn repeat(&mut self, mut all: States, bytes: impl Iterator<Item = u8>) -> Option<States> {
        let (mut new, bytes) = (all.clone(), Vec::from_iter(bytes));
        while !new.unmatched.is_empty() {
            new = self.step(&new, bytes.iter().copied())?;
            (new.unmatched).retain(|it| all.unmatched.binary_search(it).is_err());
            all.some_have_matched |= new.some_have_matched;
            all.unmatched.extend(&new.unmatched);
            all.unmatched.sort();
        }
        Some(all)
    }

    fn number(&mut self, states: States) -> Number {
        if let Some(&known) = self.numbers.get(&states) {
            return Some(known);
        }
        let mut truth = states.some_have_matched.then_some(Truth::TRUE);
        for &state in &states.unmatched {
            let end = self.dfa.next_eoi_state(&mut self.cache, state).ok()?;
            let own = Truth::from(Some(end.is_match()));
            truth = Some(truth.map_or(own, |others| others | own));
        }
        let number = Some(self.sets.len()).filter(|&it| it < SETS_MAX)? as u16;
        self.sets.push((states.clone(), truth?));
        self.numbers.insert(states, number);
        self.after_byte.push([None; 256]);
        Some(number)
    }
}

//! Compiles a tenant's regular expressions, and refuses those that could make its writes slow.
//!
//! The library runs a lazy DFA, which takes one step for each byte. Two kinds of pattern defeat that, and both show in the DFA:
//!
//! - One with so many states that they do not stay cached, such as `[ab]*a[ab]{20}`. Each byte then builds a state.
//! - One that reads on past other matches to learn whether its match is complete, such as `a(.*b)?`. Finding all the matches
//!   then takes the square of the text's length.

use std::{
    borrow::Cow,
    collections::{BTreeSet, HashSet},
    ops::Range,
    sync::Mutex,
};

use regex_automata::{
    Input,
    hybrid::{
        LazyStateID,
        dfa::{self, DFA},
    },
    meta::{Cache, Regex},
    nfa::thompson::{NFA, WhichCaptures},
    util::iter::Searcher,
};
use regex_syntax::hir::Hir;
use stratum_kernels::Alphabet;

const TEXT_BYTES_MAX: usize = 512;
const NFA_BYTES_MAX: usize = 1 << 20;
/// About what a pattern's tree and alphabet take, if it has a class such as `\w`.
const OTHER_BYTES: usize = 32 << 10;
/// A search may cache twice as much.
const STATE_BYTES_MAX: usize = 4 << 20;
/// A search that can read so far past a match is taken to have no bound.
const OVERRUN_BYTES_MAX: usize = 256;
/// Of the walk that tells, which then takes some tenths of a second.
const STEPS_MAX: usize = 1 << 22;

pub struct Pattern {
    /// This and the next are only for texts as [`Self::spell`] gives them.
    tree: Hir,
    regex: Regex,
    alphabet: Option<Alphabet>,
    bytes_min: usize,
    /// Those of searches that are over. The library would keep one for each thread, and not tell their sizes.
    caches: Mutex<Vec<Cache>>,
}

/// The error is a reason.
pub fn parse(text: &str) -> Result<Hir, String> {
    if text.len() > TEXT_BYTES_MAX {
        return Err(format!("it is over {TEXT_BYTES_MAX} bytes"));
    }
    let tree = regex_syntax::parse(text).map_err(|error| match error {
        regex_syntax::Error::Parse(it) => it.kind().to_string(),
        regex_syntax::Error::Translate(it) => it.kind().to_string(),
        other => other.to_string(),
    })?;
    match tree.properties().minimum_len() {
        Some(1..) => Ok(tree),
        Some(0) => Err("it matches an empty text".into()),
        None => Err("it can match nothing".into()),
    }
}

impl Pattern {
    /// Matches where any of the `trees` does.
    pub fn new(trees: Vec<Hir>) -> Result<Self, String> {
        let tree = Hir::alternation(trees);
        let shrunken = Alphabet::is_needed(&tree).then(|| Alphabet::shrink(&tree));
        let (alphabet, shrunken) = shrunken.flatten().unzip();
        let tree = shrunken.unwrap_or(tree);
        let config = Regex::config()
            .nfa_size_limit(Some(NFA_BYTES_MAX))
            .hybrid_cache_capacity(2 * STATE_BYTES_MAX)
            .which_captures(WhichCaptures::Implicit);
        let regex = Regex::builder().configure(config).build_from_hir(&tree);
        let regex = regex.map_err(|_| "it repeats too much: write + in place of large counts")?;
        Ok(Self {
            bytes_min: tree.properties().minimum_len().unwrap_or(0),
            tree,
            regex,
            alphabet,
            caches: Mutex::default(),
        })
    }

    pub fn new_cache(&self) -> Cache {
        self.regex.create_cache()
    }

    #[inline]
    pub fn is_in(&self, text: &[u8], cache: &mut Cache) -> bool {
        text.len() >= self.bytes_min && {
            let text = self.spell(text);
            let input = Input::new(&text).earliest(true);
            self.regex.search_half_with(cache, &input).is_some()
        }
    }

    pub fn for_each_match(&self, text: &[u8], mut visit: impl FnMut(Range<usize>)) {
        let text = self.spell(text);
        let used = self.caches.lock().ok().and_then(|mut it| it.pop());
        let mut cache = used.unwrap_or_else(|| self.new_cache());
        let mut searcher = Searcher::new(Input::new(&text));
        while let Some(found) = searcher.advance(|it| Ok(self.regex.search_with(&mut cache, it))) {
            visit(found.range());
        }
        if let Ok(mut caches) = self.caches.lock() {
            caches.push(cache);
        }
    }

    /// With the caches that are not in use.
    pub fn memory_bytes(&self) -> usize {
        let caches = self
            .caches
            .lock()
            .map_or(0, |all| all.iter().map(Cache::memory_usage).sum());
        OTHER_BYTES + self.regex.memory_usage() + caches
    }

    /// Each character keeps its place.
    #[inline]
    fn spell<'t>(&self, text: &'t [u8]) -> Cow<'t, [u8]> {
        let Some(alphabet) = self.alphabet.as_ref().filter(|_| !text.is_ascii()) else {
            return text.into();
        };
        let mut spelled = Vec::with_capacity(text.len());
        for chunk in text.utf8_chunks() {
            spelled.extend(alphabet.spell(chunk.valid()).bytes());
            spelled.extend(chunk.invalid());
        }
        spelled.into()
    }

    /// The error is a reason.
    pub fn check_cost(&self) -> Result<(), String> {
        let too_many = "it would be too slow, since it must keep track of too much: use smaller counts, or begin it with a fixed text";
        let mut automaton = Automaton::of(&self.tree).ok_or(too_many)?;
        let states = automaton.states().ok_or(too_many)?;
        match automaton.reads_past_matches(states.into_iter().filter(LazyStateID::is_match)) {
            Some(false) => Ok(()),
            Some(true) | None => Err("it would be too slow, since it can read far past one match and over others: give its alternatives as separate patterns, or bound its repetitions".into()),
        }
    }
}

/// A lazy DFA that fails once its cache is full.
struct Automaton {
    dfa: DFA,
    cache: dfa::Cache,
    start: LazyStateID,
    /// One of each class that it tells apart.
    bytes: Vec<u8>,
}

impl Automaton {
    fn of(tree: &Hir) -> Option<Self> {
        let of_nfa = NFA::config().which_captures(WhichCaptures::None);
        let nfa = NFA::compiler()
            .configure(of_nfa)
            .build_from_hir(tree)
            .ok()?;
        let config = DFA::config()
            .unicode_word_boundary(true)
            .cache_capacity(STATE_BYTES_MAX)
            .minimum_cache_clear_count(Some(0));
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa).ok()?;
        let mut cache = dfa.create_cache();
        let start = dfa.start_state_forward(&mut cache, &Input::new("")).ok()?;
        let bytes = dfa.byte_classes().representatives(..);
        Some(Self {
            bytes: bytes.filter_map(|it| it.as_u8()).collect(),
            dfa,
            cache,
            start,
        })
    }

    fn next(&mut self, state: LazyStateID, class: usize) -> Option<LazyStateID> {
        (self
            .dfa
            .next_state(&mut self.cache, state, self.bytes[class]))
        .ok()
    }

    /// All that a search reaches. `None` if they are too many.
    fn states(&mut self) -> Option<BTreeSet<LazyStateID>> {
        let (mut all, mut open) = (BTreeSet::from([self.start]), vec![self.start]);
        while let Some(state) = open.pop() {
            for class in 0..self.bytes.len() {
                let next = self.next(state, class)?;
                if !is_end(next) && all.insert(next) {
                    open.push(next);
                }
            }
        }
        Some(all)
    }

    /// Runs two searches side by side: one that goes on from any of these `matches` and finds no longer one, and the one
    /// after it. Tells whether the first can go far, while the second has a match. `None` if there are too many ways.
    fn reads_past_matches(&mut self, matches: impl Iterator<Item = LazyStateID>) -> Option<bool> {
        // The second is `None` once it has matched.
        let mut pairs = HashSet::<_>::from_iter(matches.map(|it| (it, Some(self.start))));
        let mut steps = 0;
        for _ in 0..OVERRUN_BYTES_MAX {
            steps += pairs.len() * self.bytes.len();
            if steps > STEPS_MAX {
                return None;
            }
            let mut later = HashSet::new();
            for &(first, second) in &pairs {
                for class in 0..self.bytes.len() {
                    let first = self.next(first, class)?;
                    let second = match second {
                        Some(it) => Some(self.next(it, class)?).filter(|it| !it.is_match()),
                        None => None,
                    };
                    if !(is_end(first) || first.is_match() || second.is_some_and(is_end)) {
                        later.insert((first, second));
                    }
                }
            }
            if std::mem::replace(&mut pairs, later) == pairs {
                break;
            }
        }
        Some(pairs.iter().any(|it| it.1.is_none()))
    }
}

fn is_end(state: LazyStateID) -> bool {
    state.is_dead() || state.is_quit()
}

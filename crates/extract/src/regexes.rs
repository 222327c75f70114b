//! The one way in which a node compiles the regular expressions of a request.
//!
//! Compiling cannot be interrupted, and its cost has little to do with a pattern's length:
//! `.{30000}` takes 10 MiB and 50 ms, and `(?i)[ -\x{10FFFF}]` takes 5 ms to fold its million
//! characters. So all the patterns of one request share a budget, in bytes. Time is charged in bytes
//! too, at the rate at which an automaton is built, which is about 200 a microsecond.
//!
//! 1. The syntax tree says what the pattern's classes will cost. That must be left in the budget
//!    before any of them is expanded.
//! 2. Large classes that are repeated are shrunk (`alphabet`). The automaton is built under a limit on
//!    its size. It is charged that size, or the whole limit if it fails.
//! 3. The result is kept, so a request's many scans compile each pattern once.

use std::{
    borrow::Cow,
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, Mutex, OnceLock},
};

use regex_automata::{
    Anchored, Input, Match, MatchKind,
    hybrid::{self, dfa::DFA},
    meta::Regex,
    nfa::thompson::{NFA, WhichCaptures},
    util::captures::Captures,
};
use regex_syntax::{
    ast::{self, Ast, ClassSetBinaryOp, ClassSetItem, Flag, Flags},
    hir::{Hir, HirKind, translate::Translator},
};
use stratum_kernels::{Alphabet, copies};

use crate::pike::Pike;

/// About a third of a second. A search may have 200 patterns, of which few are large.
const BUDGET_BYTES: usize = 64 << 20;
const PATTERN_COST: usize = 16 << 10;
/// For its node in each of the two syntax trees.
const TEXT_BYTE_COST: usize = 256;
/// For copying the ranges of a class such as `\w` or `\p{Greek}`.
const NAMED_CLASS_COST: usize = 16 << 10;
/// Ignoring case visits every character of a class. These are the sizes of any class, and of `\w`.
const FOLD_ANY_COST: usize = char::MAX as usize;
const FOLD_WORD_COST: usize = 150_000;
/// For dividing all characters among a pattern's classes.
const ALPHABET_COST: usize = 1 << 20;
/// For the scratch space that each thread keeps to find a pattern's groups.
const CAPTURES_COST: usize = 512 << 10;

/// A step is one byte of text at one position of the pattern. So many take about three seconds.
const SEARCH_STEPS_MAX: usize = 1 << 28;
/// The library's searches cannot be left half way, so they get no more than these: at most about 100 ms.
pub const UNINTERRUPTED_STEPS_MAX: usize = 1 << 24;
/// Filling it takes some tens of milliseconds.
const LOCATOR_CACHE_BYTES: usize = 4 << 20;

/// What a pattern is compiled for, which decides how large it may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RegexUse {
    /// Whether it matches, for a pattern of SQL or one that the node has written.
    Match,
    /// The same for one that is typed in a search, for which far less is ample.
    MatchTyped,
    /// Where its groups match.
    Capture,
}

/// Why a pattern was not compiled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegexError {
    /// It is wrong, or too large by itself.
    #[error("{0}")]
    Invalid(String),
    /// The request's budget is spent.
    #[error("the patterns are too large together: use fewer or simpler ones")]
    OverBudget,
}

/// A pattern that is ready to search with.
#[derive(Debug)]
pub struct CompiledRegex {
    /// This and the next are only for texts as [`Self::spell`] gives them.
    pub pattern: Hir,
    pub regex: Regex,
    alphabet: Option<Alphabet>,
    pub matches_empty: bool,
    positions: usize,
    /// The most steps that a byte can take.
    width: usize,
    /// This and the next are for long texts.
    locator: OnceLock<Option<Box<hybrid::regex::Regex>>>,
    pike: OnceLock<Pike>,
}

impl CompiledRegex {
    /// The text as the automata read it. Each character keeps its place.
    pub fn spell<'t>(&self, text: &'t str) -> Cow<'t, str> {
        (self.alphabet.as_ref()).map_or(text.into(), |it| it.spell(text))
    }

    /// Its pattern, unless that is for texts which are [spelled](Self::spell) otherwise.
    pub fn plain_pattern(&self) -> Option<&Hir> {
        self.alphabet.is_none().then_some(&self.pattern)
    }

    /// Whether one search of so long a text is sure to end in seconds.
    pub fn can_search(&self, text_bytes: usize) -> bool {
        self.positions.saturating_mul(text_bytes) <= SEARCH_STEPS_MAX
    }

    /// A long search calls `check` as it goes, and is left as soon as that fails.
    pub fn is_match<E>(&self, text: &str, check: impl FnMut() -> Result<(), E>) -> Result<bool, E> {
        let text = &*self.spell(text);
        if !self.is_long(text.len()) {
            return Ok(match self.matches_empty {
                true => self.regex.find(text).is_some(),
                false => self.regex.is_match(text),
            });
        }
        match self.locate(text) {
            Some(found) => Ok(found.is_some()),
            None => Ok(self.pike().find(text, true, check)?.is_some()),
        }
    }

    /// Likewise: what the first match has in its first group. `groups` is scratch space.
    pub(crate) fn first_group<'t, E>(
        &self,
        text: &'t str,
        groups: &mut Captures,
        check: impl FnMut() -> Result<(), E>,
    ) -> Result<Option<&'t str>, E> {
        let spelled = &*self.spell(text);
        let mut input = Input::new(spelled);
        if self.is_long(text.len()) {
            match self.locate(spelled) {
                Some(None) => return Ok(None),
                Some(Some(found)) if !self.is_long(found.len()) => {
                    input = input.span(found.span()).anchored(Anchored::Yes);
                }
                _ => {
                    let found = self.pike().find(spelled, false, check)?;
                    return Ok(found.flatten().map(|span| &text[span]));
                }
            }
        }
        self.regex.search_captures(&input, groups);
        Ok(groups.get_group(1).map(|span| &text[span]))
    }

    fn is_long(&self, text_bytes: usize) -> bool {
        self.width.saturating_mul(text_bytes) > UNINTERRUPTED_STEPS_MAX
    }

    /// The first match, in one step a byte. `None` if the library's lazy DFAs cannot tell: they give
    /// up when their states fill the cache, and at a Unicode `\b` in a text that is not ASCII.
    fn locate(&self, text: &str) -> Option<Option<Match>> {
        let build = || {
            let config = DFA::config()
                .unicode_word_boundary(true)
                .cache_capacity(LOCATOR_CACHE_BYTES)
                .minimum_cache_clear_count(Some(0));
            let [forward, reverse] = [MatchKind::LeftmostFirst, MatchKind::All].map(|kind| {
                let of_nfa = NFA::config()
                    .which_captures(WhichCaptures::None)
                    .reverse(kind == MatchKind::All);
                let nfa = NFA::compiler()
                    .configure(of_nfa)
                    .build_from_hir(&self.pattern)
                    .ok()?;
                DFA::builder()
                    .configure(config.clone().match_kind(kind))
                    .build_from_nfa(nfa)
                    .ok()
            });
            Some(
                hybrid::regex::Regex::builder()
                    .build_from_dfas(forward?, reverse?)
                    .into(),
            )
        };
        let locator = self.locator.get_or_init(build).as_ref()?;
        let found = locator.try_search(&mut locator.create_cache(), &Input::new(text));
        found.ok()
    }

    fn pike(&self) -> &Pike {
        self.pike.get_or_init(|| Pike::new(&self.pattern))
    }
}

type Compiled = Result<Arc<CompiledRegex>, RegexError>;

/// One request's patterns, and what they have cost.
#[derive(Debug, Default)]
pub struct RegexBudget(Mutex<Spent>);

#[derive(Debug, Default)]
struct Spent {
    bytes: usize,
    compiled: HashMap<(String, RegexUse), Compiled>,
}

impl RegexBudget {
    /// Once the budget is spent, only the patterns that were compiled before are given.
    pub fn compile(&self, pattern: &str, usage: RegexUse) -> Compiled {
        stratum_memory::checkpoint();
        let lock = || self.0.lock().expect("nothing panics under this lock");
        let key = (pattern.to_owned(), usage);
        let bytes_left = match &*lock() {
            spent if let Some(known) = spent.compiled.get(&key) => return known.clone(),
            spent => BUDGET_BYTES.saturating_sub(spent.bytes),
        };
        let mut cost = 0;
        let compiled = build(pattern, usage, bytes_left, &mut cost);
        let spent = &mut *lock();
        // Another scan may have compiled it meanwhile.
        if let Some(known) = spent.compiled.get(&key) {
            return known.clone();
        }
        spent.bytes = spent.bytes.saturating_add(cost);
        if spent.bytes > BUDGET_BYTES {
            return Err(RegexError::OverBudget);
        }
        spent.compiled.insert(key, compiled.clone());
        compiled
    }
}

/// Adds the cost of each step to `cost`, and takes none that would bring it past `cost_max`.
fn build(pattern: &str, usage: RegexUse, cost_max: usize, cost: &mut usize) -> Compiled {
    let mut charge = |bytes: usize| {
        *cost = cost.saturating_add(bytes);
        (*cost <= cost_max)
            .then_some(())
            .ok_or(RegexError::OverBudget)
    };
    let (bytes_max, captures, cost_of_use) = match usage {
        RegexUse::Match => (10 << 20, WhichCaptures::Implicit, 0),
        RegexUse::MatchTyped => (1 << 20, WhichCaptures::Implicit, 0),
        RegexUse::Capture => (1 << 20, WhichCaptures::All, CAPTURES_COST),
    };
    charge(PATTERN_COST + cost_of_use + pattern.len().saturating_mul(TEXT_BYTE_COST))?;
    let tree = ast::parse::Parser::new().parse(pattern);
    let tree = tree.map_err(|error| RegexError::Invalid(error.kind().to_string()))?;
    let Ok(cost_of_classes) = ast::visit(&tree, ClassCosts::default());
    charge(cost_of_classes)?;
    let expanded = Translator::new().translate(pattern, &tree);
    let expanded = expanded.map_err(|error| RegexError::Invalid(error.kind().to_string()))?;
    let is_large = Alphabet::is_needed(&expanded);
    charge(usize::from(is_large) * ALPHABET_COST)?;
    let (alphabet, shrunken) = is_large
        .then(|| Alphabet::shrink(&expanded))
        .flatten()
        .unzip();
    let expanded = shrunken.unwrap_or(expanded);
    let config = Regex::config()
        .nfa_size_limit(Some(bytes_max))
        .which_captures(captures);
    let built = Regex::builder().configure(config).build_from_hir(&expanded);
    charge(built.as_ref().map_or(bytes_max, Regex::memory_usage))?;
    let regex = built.map_err(|error| match error.size_limit() {
        Some(limit) => format!("compiled, it exceeds the size limit of {limit} bytes"),
        None => error.to_string(),
    });
    let regex = regex.map_err(RegexError::Invalid)?;
    Ok(Arc::new(CompiledRegex {
        alphabet,
        // The library copies the span of every group at each step.
        width: positions(&expanded, 1).saturating_mul(1 + regex.captures_len() / 8),
        locator: OnceLock::new(),
        pike: OnceLock::new(),
        regex,
        matches_empty: expanded.properties().minimum_len() == Some(0),
        positions: positions(&expanded, 0),
        pattern: expanded,
    }))
}

/// Its characters and classes, with each repetition written out. A search may be at all of them at once.
/// Each group, repetition and alternation adds `per_operator`.
fn positions(pattern: &Hir, per_operator: usize) -> usize {
    let own = match pattern.kind() {
        HirKind::Literal(literal) => literal.0.len(),
        _ => 1,
    };
    let parts = pattern
        .kind()
        .subs()
        .iter()
        .map(|it| positions(it, per_operator));
    parts
        .reduce(usize::saturating_add)
        .map_or(own, |parts| parts.saturating_add(per_operator))
        .saturating_mul(copies(pattern))
}

#[derive(Default)]
struct ClassCosts {
    to_expand: usize,
    /// Charged for every class if any part of the pattern ignores case.
    to_fold: usize,
    ignores_case: bool,
}

impl ClassCosts {
    fn note(&mut self, flags: Option<&Flags>) {
        self.ignores_case |=
            flags.and_then(|it| it.flag_state(Flag::CaseInsensitive)) == Some(true);
    }

    fn add(&mut self, to_expand: usize, to_fold: usize) {
        self.to_expand += to_expand;
        self.to_fold += to_fold;
    }
}

impl ast::Visitor for ClassCosts {
    type Output = usize;
    type Err = Infallible;

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Infallible> {
        match node {
            Ast::Flags(set) => self.note(Some(&set.flags)),
            Ast::Group(group) => self.note(group.flags()),
            // Outside brackets these are not folded.
            Ast::ClassPerl(_) => self.add(NAMED_CLASS_COST, 0),
            Ast::ClassUnicode(_) => self.add(NAMED_CLASS_COST, FOLD_ANY_COST),
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        match item {
            ClassSetItem::Range(it) => self.add(0, it.end.c as usize - it.start.c as usize),
            ClassSetItem::Perl(it) if !it.negated => self.add(NAMED_CLASS_COST, FOLD_WORD_COST),
            ClassSetItem::Ascii(it) if !it.negated => {}
            ClassSetItem::Empty(_) | ClassSetItem::Literal(_) | ClassSetItem::Union(_) => {}
            _ => self.add(NAMED_CLASS_COST, FOLD_ANY_COST),
        }
        Ok(())
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Result<(), Infallible> {
        self.add(NAMED_CLASS_COST, 2 * FOLD_ANY_COST);
        Ok(())
    }

    fn finish(self) -> Result<usize, Infallible> {
        Ok(self.to_expand + usize::from(self.ignores_case) * self.to_fold)
    }
}

#[cfg(test)]
mod tests {
    use super::{RegexUse::*, *};

    /// How many of the patterns are tried before the budget is spent.
    fn tried(usage: RegexUse, count: usize, pattern: impl Fn(usize) -> String) -> usize {
        let budget = RegexBudget::default();
        let fits = |at: &usize| {
            let compiled = budget.compile(&pattern(*at), usage);
            compiled.err() != Some(RegexError::OverBudget)
        };
        (0..count).take_while(fits).count()
    }

    #[test]
    fn every_kind_of_cost_spends_the_budget() {
        let wide = |class: &str| format!("(?i)(?:{}){{0}}", class.repeat(800));
        for class in ["[ -\u{10ffff}]", r"\p{Any}", r"[a\W]", "[a[^b]]"] {
            assert_eq!(tried(Match, 1, |_| wide(class)), 0, "{class}");
        }
        assert_eq!(tried(Match, 1, |_| "k".repeat(2_000_000)), 0);
        // Each of these fails for its size.
        assert_eq!(tried(Match, 100, |at| format!(r".{{30000}}{at}")), 6);
        assert!(tried(Capture, 1000, |at| format!("({at})")) < 128);
    }

    #[test]
    fn a_search_that_could_take_minutes_is_known_beforehand() {
        let can_search = |pattern| {
            let compiled = RegexBudget::default().compile(pattern, Capture);
            compiled.unwrap().can_search(64 << 10)
        };
        assert!(can_search(r"user=(\w+) .{0,200}took \d+"));
        assert!(!can_search("x((?:[a-z]{50}){100})y"));
    }

    #[test]
    fn a_long_search_is_left_soon_after_it_is_told_to() {
        // The character outside ASCII defeats the library's DFA.
        let text = format!("é {}", "error ".repeat(100_000));
        let compiled = RegexBudget::default().compile(r"\b(error.{0,300})timeout", Capture);
        let compiled = compiled.unwrap();
        assert_eq!(compiled.is_match(&text, || Err("late")), Err("late"));
        let groups = &mut compiled.regex.create_captures();
        assert_eq!(
            compiled.first_group(&text, groups, || Err("late")),
            Err("late")
        );
    }

    #[test]
    fn a_short_match_in_a_long_text_needs_no_slow_search() {
        let text = format!("é {} took 12 ms, took 34 ms", "x".repeat(250_000));
        let group = |pattern| {
            let compiled = RegexBudget::default().compile(pattern, Capture).unwrap();
            compiled.first_group(&text, &mut compiled.regex.create_captures(), || Err("slow"))
        };
        assert_eq!(group(r"[a-z]{1000} took (\d+) ms"), Ok(Some("12")));
        assert_eq!(group(r"(\d+) ms.{0,300}?$"), Ok(Some("12")));
        assert_eq!(group(r"[a-z]{1000} took (\d+) ms$"), Ok(None));
    }

    #[test]
    fn long_repeats_of_unicode_classes_are_small_and_find_the_text_as_it_is() {
        let address = r"\b([\w.+-]{1,64})@[\w-]{1,63}(?:\.[\w-]{1,63}){1,8}\b";
        let compiled = RegexBudget::default().compile(address, Capture).unwrap();
        let user = |text| {
            compiled.first_group(text, &mut compiled.regex.create_captures(), || Err("slow"))
        };
        assert_eq!(
            user("mail to «zoë.müller@bücher.example» bounced"),
            Ok(Some("zoë.müller"))
        );
        assert_eq!(user("mail to zoë@—.example bounced"), Ok(None));
    }

    #[test]
    fn everyday_patterns_and_repeats_fit() {
        let typed = |at| format!(r"(?i)user [\w.-]+@\S+ failed {at} times");
        assert_eq!(tried(MatchTyped, 100, typed), 100);
        assert_eq!(tried(Match, 1000, |_| r"\w{100}".to_owned()), 1000);
    }
}

//! Searches of text: tokens, `LIKE` and regular expressions, in bounded steps.
//!
//! One search takes at worst the text's length times the pattern's size. That is nothing for most
//! rows, and minutes for a megabyte line under a large pattern. So:
//!
//! 1. Between texts, the worst case is added up, and the scan's [`Interrupt`] is asked whenever it
//!    reaches a few milliseconds.
//! 2. A text whose own worst case is longer is searched by stepping a lazy DFA a byte at a time,
//!    which can be left at any byte. Where a DFA cannot tell, so can the slower search that takes over.
//!
//! Most texts are not searched at all, since they lack the pattern's `literals`.

mod literals;

use std::sync::{Arc, OnceLock};

use arrow::{
    array::{Array, BooleanArray, StringViewArray},
    buffer::BooleanBuffer,
    compute::kernels::comparison::like,
};
use memchr::memmem::Finder;
use regex_automata::{
    Input, MatchKind,
    hybrid::dfa::DFA,
    nfa::thompson::{NFA, WhichCaptures},
};
use regex_syntax::hir::Hir;
use stratum_model::token::Needle;
use stratum_plan::{
    CompiledRegex, Pattern, RegexBudget, RegexError, RegexUse, Subnet, UNINTERRUPTED_STEPS_MAX,
};

use self::literals::Literals;
use crate::{
    Interrupt,
    error::{QueryError, Result, mistake_in},
};

/// What the regex library allows one compiled pattern.
const REGEX_BYTES_MAX: usize = 10 << 20;

/// A compiled [`Pattern`].
pub(crate) enum Search {
    Tokens(Box<Needle>),
    /// A `LIKE` with one piece of text, which Arrow finds in linear time.
    Substring(arrow::array::Scalar<StringViewArray>),
    /// The same, if that piece may be anywhere.
    Contains(Box<Finder<'static>>, Option<Literals>),
    Regex(Box<Automata>),
    Subnet(Subnet),
}

pub(crate) struct Automata {
    compiled: Arc<CompiledRegex>,
    literals: Option<Literals>,
    /// The most steps that a byte can take.
    width: usize,
    /// Whether a search may stop at the first match to end. Not if that can be an empty one inside a
    /// character: the library would discard it, and with it a longer match that began earlier.
    stops_early: bool,
    /// For long texts. `None` if the pattern is too large for one.
    stepped: OnceLock<Option<DFA>>,
}

impl Search {
    pub fn new(pattern: &Pattern, budget: &RegexBudget) -> Result<Self> {
        match pattern {
            Pattern::Tokens(text) => {
                let invalid = |error| QueryError::Invalid(format!("has_token: {error}"));
                Ok(Self::Tokens(Needle::new(text).map_err(invalid)?.into()))
            }
            Pattern::Like(text) if is_one_piece(text) => {
                let inner = text.strip_prefix('%').and_then(|it| it.strip_suffix('%'));
                Ok(match inner {
                    Some(piece) => Self::Contains(
                        Finder::new(piece).into_owned().into(),
                        Literals::of(&Hir::literal(piece.as_bytes())),
                    ),
                    None => Self::Substring(StringViewArray::new_scalar(text)),
                })
            }
            Pattern::Subnet(text) => Subnet::new(text).map(Self::Subnet).ok_or_else(|| {
                QueryError::Invalid(format!("{text:?} is not a subnet such as 10.0.0.0/8"))
            }),
            _ => Self::regex(as_regex(pattern).expect("it is no other"), budget),
        }
    }

    fn regex(pattern: String, budget: &RegexBudget) -> Result<Self> {
        let compiled = budget.compile(&pattern, RegexUse::Match);
        let compiled = compiled.map_err(|error| match error {
            RegexError::Invalid(_) => mistake_in(&pattern).unwrap_or(error),
            RegexError::OverBudget => error,
        })?;
        Ok(Self::Regex(Box::new(Automata {
            literals: compiled.plain_pattern().and_then(Literals::of),
            stops_early: !compiled.matches_empty,
            // A state takes more than this many bytes, counting its twin for searching backwards.
            width: 1 + compiled.regex.memory_usage() / 32,
            compiled,
            stepped: OnceLock::new(),
        })))
    }

    /// NULL where the text is.
    pub fn in_each(&self, texts: &StringViewArray, interrupt: &Interrupt) -> Result<BooleanArray> {
        match self {
            Self::Substring(pattern) => Ok(like(texts, pattern)?),
            Self::Contains(piece, literals) => {
                each(texts, literals.as_ref(), 1, interrupt, |text, _| {
                    Ok(piece.find(text.as_bytes()).is_some())
                })
            }
            Self::Subnet(subnet) => each(texts, None, 1, interrupt, |text, _| {
                Ok(subnet.contains(text))
            }),
            Self::Tokens(needle) => {
                let mut scratch = Vec::new();
                each(texts, None, 1, interrupt, |text, _| {
                    Ok(needle.is_in(text, &mut scratch))
                })
            }
            Self::Regex(automata) => {
                let regex = &automata.compiled.regex;
                let mut cache = regex.create_cache();
                each(
                    texts,
                    automata.literals.as_ref(),
                    automata.width,
                    interrupt,
                    |text, steps| {
                        if steps > UNINTERRUPTED_STEPS_MAX {
                            return match automata.step_through(text, interrupt)? {
                                Some(is_found) => Ok(is_found),
                                None => automata.compiled.is_match(text, || interrupt.check()),
                            };
                        }
                        let text = &*automata.compiled.spell(text);
                        let input = Input::new(text).earliest(automata.stops_early);
                        Ok(regex.search_half_with(&mut cache, &input).is_some())
                    },
                )
            }
        }
    }
}

impl Automata {
    /// `None` if a DFA cannot tell, as with a Unicode `\b` in a text that is not ASCII.
    fn step_through(&self, text: &str, interrupt: &Interrupt) -> Result<Option<bool>> {
        let build = || {
            // Of all matches, so that it goes on past one that does not count.
            let config = DFA::config()
                .match_kind(MatchKind::All)
                .unicode_word_boundary(true)
                .skip_cache_capacity_check(true);
            let limit = NFA::config().nfa_size_limit(Some(REGEX_BYTES_MAX));
            let limit = limit.which_captures(WhichCaptures::None);
            let nfa = NFA::compiler()
                .configure(limit)
                .build_from_hir(&self.compiled.pattern)
                .ok()?;
            DFA::builder().configure(config).build_from_nfa(nfa).ok()
        };
        let Some(dfa) = self.stepped.get_or_init(build) else {
            return Ok(None);
        };
        let (text, cache) = (&*self.compiled.spell(text), &mut dfa.create_cache());
        let Ok(mut state) = dfa.start_state_forward(cache, &Input::new(text)) else {
            return Ok(None);
        };
        for bytes in text
            .as_bytes()
            .chunks((UNINTERRUPTED_STEPS_MAX / self.width).max(1))
        {
            interrupt.check()?;
            for &byte in bytes {
                let Ok(next) = dfa.next_state(cache, state, byte) else {
                    return Ok(None);
                };
                // A match shows one byte late. An empty one inside a character does not count.
                let is_match = next.is_match() && !(0x80..0xc0).contains(&byte);
                if is_match || next.is_dead() || next.is_quit() {
                    return Ok((!next.is_quit()).then_some(is_match));
                }
                state = next;
            }
        }
        Ok(dfa
            .next_eoi_state(cache, state)
            .ok()
            .map(|end| end.is_match()))
    }
}

/// `search` is given each text that may have one of the `literals`, with the most steps that it can take.
fn each(
    texts: &StringViewArray,
    literals: Option<&Literals>,
    width: usize,
    interrupt: &Interrupt,
    mut search: impl FnMut(&str, usize) -> Result<bool>,
) -> Result<BooleanArray> {
    let (mut unchecked_steps, mut failure) = (0, None);
    let mut skipper = literals.map(|it| it.skipper(texts));
    let found = BooleanBuffer::collect_bool(texts.len(), |row| {
        let mut is_skipped = || skipper.as_mut().is_some_and(|it| !it.may_match(row));
        if failure.is_some() || texts.is_null(row) || is_skipped() {
            return false;
        }
        let text = texts.value(row);
        let steps = text.len().saturating_mul(width);
        unchecked_steps = steps.saturating_add(unchecked_steps);
        if unchecked_steps > UNINTERRUPTED_STEPS_MAX {
            (unchecked_steps, failure) = (0, interrupt.check().err());
        }
        search(text, steps).unwrap_or_else(|error| {
            failure = Some(error);
            false
        })
    });
    failure.map_or_else(|| Ok(BooleanArray::new(found, texts.nulls().cloned())), Err)
}

/// `None` for tokens and subnets.
pub(crate) fn as_regex(pattern: &Pattern) -> Option<String> {
    match pattern {
        Pattern::Like(text) => Some(format!("(?s){}", like_as_regex(text))),
        Pattern::LikeInAnyCase(text) => {
            // As in PostgreSQL. Simple case folding gives `İ` no partner.
            let dotted = like_as_regex(text).replace(['i', 'I', 'İ'], "[iİ]");
            Some(format!("(?si){dotted}"))
        }
        Pattern::Regex(text) => Some(text.clone()),
        Pattern::Tokens(_) | Pattern::Subnet(_) => None,
    }
}

fn is_one_piece(pattern: &str) -> bool {
    let rest = pattern.strip_prefix('%').unwrap_or(pattern);
    !rest
        .strip_suffix('%')
        .unwrap_or(rest)
        .contains(['%', '_', '\\'])
}

/// A `%` at either end becomes the lack of an anchor, so that the text between is searched for.
fn like_as_regex(pattern: &str) -> String {
    let inner = pattern.trim_start_matches('%');
    let mut regex = String::from(if inner.len() == pattern.len() {
        "^"
    } else {
        ""
    });
    let (mut characters, mut is_open) = (inner.chars(), inner.is_empty() && !pattern.is_empty());
    while let Some(character) = characters.next() {
        if character != '%' && is_open {
            regex += ".*";
        }
        is_open = character == '%';
        let literal = match character {
            '%' => continue,
            '_' => {
                regex.push('.');
                continue;
            }
            '\\' => characters.next().unwrap_or('\\'),
            other => other,
        };
        regex_syntax::escape_into(literal.encode_utf8(&mut [0; 4]), &mut regex);
    }
    if is_open { regex } else { regex + "$" }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use arrow::compute::kernels::comparison::ilike;
    use proptest::prelude::*;
    use tokio::time::Instant;

    use super::*;

    fn patient() -> Interrupt {
        Interrupt::at(Instant::now() + Duration::from_hours(1))
    }

    fn search(pattern: Pattern, text: &str, interrupt: &Interrupt) -> Result<bool> {
        Ok(Search::new(&pattern, &RegexBudget::default())?
            .in_each(&vec![text].into(), interrupt)?
            .value(0))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn like_is_arrows(pattern in r"[aéÉ.%%_\\]{0,5}", text in "[aAéÉ.%_\n\\\\]{0,4}") {
            let (texts, scalar) = (StringViewArray::from(vec![&*text]), StringViewArray::new_scalar(&pattern));
            let found = |pattern| search(pattern, &text, &patient()).unwrap();
            prop_assert_eq!(found(Pattern::Like(pattern.clone())), like(&texts, &scalar).unwrap().value(0));
            prop_assert_eq!(found(Pattern::LikeInAnyCase(pattern)), ilike(&texts, &scalar).unwrap().value(0));
        }

        #[test]
        fn stepping_finds_what_a_search_finds(
            pattern in r"(a|é|\.|\.\*|\^|\$|\\b|\(\?-u:\\B\)|\||a\?|\[\^a\]){0,5}",
            text in "[aé b]{0,6}",
        ) {
            let Ok(Search::Regex(automata)) = Search::regex(pattern.clone(), &RegexBudget::default()) else { return Ok(()) };
            let stepped = automata.step_through(&text, &patient()).unwrap();
            prop_assert!(stepped.is_some() || !text.is_ascii());
            let searched = search(Pattern::Regex(pattern), &text, &patient()).unwrap();
            prop_assert!(stepped.is_none_or(|is_found| is_found == searched));
        }
    }

    #[test]
    fn in_any_case_each_letter_matches_its_lower_case() {
        for upper in ('A'..=char::MAX).filter(|it| it.is_uppercase() && *it < '\u{2200}') {
            let lower = upper.to_lowercase().next().unwrap();
            for (pattern, text) in [(upper, lower), (lower, upper)] {
                let pattern = Pattern::LikeInAnyCase(format!("%{pattern}"));
                let found = search(pattern, &text.to_string(), &patient());
                assert_eq!(found, Ok(true), "{upper}");
            }
        }
    }

    #[test]
    fn an_empty_match_inside_a_character_hides_no_other() {
        let pattern = Pattern::Regex(r"(?-u:\B)|é".to_owned());
        assert_eq!(search(pattern, "aéa", &patient()), Ok(true));
    }

    #[test]
    fn a_long_text_is_searched_and_the_search_can_be_left() {
        let pattern = || Pattern::Regex("error.{0,300}timeout".to_owned());
        let line = "an error, and then ".repeat(55_000);
        assert_eq!(search(pattern(), &line, &patient()), Ok(false));
        assert_eq!(
            search(pattern(), &format!("{line}a timeout"), &patient()),
            Ok(true)
        );

        let abandoned = patient();
        drop(abandoned.on_drop());
        assert_eq!(
            search(pattern(), &line, &abandoned),
            Err(QueryError::Deadline)
        );
    }

    #[test]
    fn a_search_for_a_word_boundary_in_a_long_text_is_answered_and_can_be_left() {
        let pattern = || Pattern::Regex(r"\berror.{0,300}timeout".to_owned());
        // One character outside ASCII defeats the DFA.
        let line = format!("é {}", "an error ".repeat(10_000));
        assert_eq!(search(pattern(), &line, &patient()), Ok(false));
        assert_eq!(
            search(pattern(), &format!("{line}timeout"), &patient()),
            Ok(true)
        );

        let search = Search::new(&pattern(), &RegexBudget::default()).unwrap();
        let Search::Regex(automata) = &search else {
            unreachable!()
        };
        let left = automata
            .compiled
            .is_match(&line, || Err(QueryError::Deadline));
        assert_eq!(
            left,
            Err(QueryError::Deadline),
            "a long search cannot be left"
        );
    }

    #[test]
    fn tokens_that_overlap_all_through_a_long_text_take_one_pass() {
        // Each of its 500,000 matches lies within words, and is 200 kB long.
        let (needle, text) = ("a ba".repeat(50_000), "a ba".repeat(550_000));
        let pattern = || Pattern::Tokens(needle.clone());
        assert_eq!(
            search(pattern(), &format!("x{text}x"), &patient()),
            Ok(false)
        );
        assert_eq!(
            search(pattern(), &format!("x{text} {needle}"), &patient()),
            Ok(true)
        );
    }
}

//! Shrinks the Unicode classes of a pattern, so that they can be repeated.
//!
//! `\w` is 770 ranges of characters, and 11 kB of automaton each time that it is repeated. So an everyday
//! `[\w.+-]{1,64}@[\w.-]{1,255}` would take megabytes. But that pattern tells only two kinds of character apart
//! beyond ASCII: those of words, and the others.
//!
//! 1. Characters beyond ASCII are divided into equivalence classes: those of one length in UTF-8 that no class,
//!    literal or word boundary of the pattern tells apart. The first of each *stands for* the rest.
//! 2. The pattern's classes keep only those, and ASCII.
//! 3. Before a search, each character of the text is replaced by the one that stands for it.
//!
//! Invariant: the new pattern matches the new text at exactly the bytes at which the old matches the old.

use std::{borrow::Cow, collections::BTreeSet, convert::Infallible};

use regex_syntax::{
    ast::{self, Ast, Span},
    hir::{Capture, Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind, Repetition},
};

/// With fewer ranges, counting each repeat, a pattern is small as it is.
const RANGES_MIN: usize = 4_000;
/// A class such as `.` or `\S`, with no more than these, would hardly shrink.
const FEW_RANGES: usize = 16;
/// Of the pattern's distinct classes and characters, and of the equivalence classes. It bounds the work.
const CLASSES_MAX: usize = 32;
/// A longer text of a pattern is left as it is. Shrinking holds each of its classes several times over.
const TEXT_BYTES_MAX: usize = 4 << 10;

/// Which character stands for each one beyond ASCII.
#[derive(Debug)]
pub struct Alphabet {
    /// The first character of each range, in order, with the one that stands for the range.
    ranges: Vec<(char, char)>,
}

impl Alphabet {
    /// Whether [`Self::shrink`] would gain much.
    pub fn is_needed(pattern: &Hir) -> bool {
        ranges(pattern) >= RANGES_MIN
    }

    /// The pattern for texts in the alphabet. `None` if it tells too many characters apart.
    pub fn shrink(pattern: &Hir) -> Option<(Self, Hir)> {
        let mut sets = Vec::new();
        list_sets(pattern, &mut sets)?;
        if pattern.properties().look_set().contains_word_unicode() {
            list_sets(&regex_syntax::parse(r"\w").ok()?, &mut sets)?;
        }
        let by_length = [
            ('\u{80}', '\u{7ff}'),
            ('\u{800}', '\u{ffff}'),
            ('\u{10000}', char::MAX),
        ];
        let mut classes = Vec::from(by_length.map(|range| class_of([range])));
        for set in &sets {
            let split = |mut outside: ClassUnicode| {
                let mut inside = outside.clone();
                inside.intersect(set);
                outside.difference(set);
                [inside, outside]
            };
            let halves = classes.into_iter().flat_map(split);
            classes = halves.filter(|it| !it.ranges().is_empty()).collect();
            if classes.len() > CLASSES_MAX {
                return None;
            }
        }
        let first = |class: &ClassUnicode| class.ranges()[0].start();
        let ranges = classes
            .iter()
            .flat_map(|class| class.iter().map(move |it| (it.start(), first(class))));
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable();
        let kept = class_of(
            classes
                .iter()
                .map(|it| (first(it), first(it)))
                .chain([('\0', '\x7f')]),
        );
        Some((Self { ranges }, restricted(pattern, &kept)))
    }

    /// As [`Self::shrink`] where that is needed, for a library that takes a pattern only as text.
    pub fn shrink_text(pattern: &str) -> Option<(Self, String)> {
        (pattern.len() <= TEXT_BYTES_MAX).then_some(())?;
        let parsed = regex_syntax::parse(pattern).ok().filter(Self::is_needed)?;
        let (alphabet, _) = Self::shrink(&parsed)?;
        let shrunken = alphabet.restrict_text(pattern)?;
        // A class of bytes can name no character beyond ASCII.
        regex_syntax::parse(&shrunken)
            .is_ok()
            .then_some((alphabet, shrunken))
    }

    /// Each class is intersected with the alphabet where it stands, so that flags and groups stay as written.
    fn restrict_text(&self, pattern: &str) -> Option<String> {
        let stand_ins = BTreeSet::from_iter(self.ranges.iter().map(|it| it.1));
        let stand_ins = String::from_iter(stand_ins.iter().flat_map(|it| it.escape_unicode()));
        let tree = ast::parse::Parser::new().parse(pattern).ok()?;
        let Ok(classes) = ast::visit(&tree, ClassSpans(Vec::new()));
        let (mut text, mut copied) = (String::new(), 0);
        for Span { start, end } in classes {
            let (before, class) = (
                &pattern[copied..start.offset],
                &pattern[start.offset..end.offset],
            );
            text.extend([before, "[", class, r"&&[\x00-\x7f", &stand_ins, "]]"]);
            copied = end.offset;
        }
        Some(text + &pattern[copied..])
    }

    pub fn spell<'t>(&self, text: &'t str) -> Cow<'t, str> {
        if text.is_ascii() {
            return text.into();
        }
        let stand_in = |character: char| match self.ranges.partition_point(|it| it.0 <= character) {
            0 => character,
            after => self.ranges[after - 1].1,
        };
        text.chars().map(stand_in).collect()
    }
}

struct ClassSpans(Vec<Span>);

impl ast::Visitor for ClassSpans {
    type Output = Vec<Span>;
    type Err = Infallible;

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Infallible> {
        if let Ast::ClassPerl(_) | Ast::ClassUnicode(_) | Ast::ClassBracketed(_) = node {
            self.0.push(*node.span());
        }
        Ok(())
    }

    fn finish(self) -> Result<Vec<Span>, Infallible> {
        Ok(self.0)
    }
}

fn class_of(ranges: impl IntoIterator<Item = (char, char)>) -> ClassUnicode {
    ClassUnicode::new((ranges.into_iter()).map(|(first, last)| ClassUnicodeRange::new(first, last)))
}

/// How many times the automaton has what is within `pattern`.
pub fn copies(pattern: &Hir) -> usize {
    match pattern.kind() {
        HirKind::Repetition(it) => it.max.unwrap_or(it.min).max(1) as usize,
        _ => 1,
    }
}

fn ranges(pattern: &Hir) -> usize {
    match pattern.kind() {
        HirKind::Class(Class::Unicode(class)) => class.ranges().len().saturating_sub(FEW_RANGES),
        kind => (kind
            .subs()
            .iter()
            .map(ranges)
            .fold(0, usize::saturating_add))
        .saturating_mul(copies(pattern)),
    }
}

/// Adds each set of characters that the pattern tests for, if any of them is beyond ASCII.
fn list_sets(pattern: &Hir, sets: &mut Vec<ClassUnicode>) -> Option<()> {
    let mut add = |set: ClassUnicode| {
        if !set.is_ascii() && !sets.contains(&set) {
            sets.push(set);
        }
        (sets.len() <= CLASSES_MAX).then_some(())
    };
    match pattern.kind() {
        HirKind::Class(Class::Unicode(class)) => add(class.clone()),
        HirKind::Literal(text) => {
            (str::from_utf8(&text.0).ok()?.chars()).try_for_each(|it| add(class_of([(it, it)])))
        }
        kind => kind.subs().iter().try_for_each(|it| list_sets(it, sets)),
    }
}

fn restricted(pattern: &Hir, kept: &ClassUnicode) -> Hir {
    let each = |parts: &[Hir]| parts.iter().map(|it| restricted(it, kept)).collect();
    match pattern.kind() {
        HirKind::Class(Class::Unicode(class)) => {
            let mut class = class.clone();
            class.intersect(kept);
            Hir::class(Class::Unicode(class))
        }
        HirKind::Repetition(it) => Hir::repetition(Repetition {
            sub: restricted(&it.sub, kept).into(),
            ..*it
        }),
        HirKind::Capture(it) => Hir::capture(Capture {
            index: it.index,
            name: it.name.clone(),
            sub: restricted(&it.sub, kept).into(),
        }),
        HirKind::Concat(parts) => Hir::concat(each(parts)),
        HirKind::Alternation(parts) => Hir::alternation(each(parts)),
        _ => pattern.clone(),
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::select};
    use regex_automata::nfa::thompson::{NFA, pikevm::PikeVM};

    use super::*;

    const PIECES: &str = r"\w \W \d \s \b \B . é 支 a [^a] [é-ü] \p{Greek} (?i:é) (?i:k) (?i) (\w+) \pL{1,2} | ^ $ \w*?";

    proptest! {
        #[test]
        fn a_shrunken_pattern_matches_at_the_same_bytes(
            pieces in prop::collection::vec(select(Vec::from_iter(PIECES.split(' '))), 1..5),
            texts in prop::collection::vec("[ak1 éÉöλ٣支付—\u{a0}\u{212a}\u{e000}𝒜😀]{0,6}", 20),
        ) {
            let written = pieces.concat();
            let pattern = regex_syntax::parse(&written).unwrap();
            let (alphabet, shrunken) = Alphabet::shrink(&pattern).unwrap();
            let of_text = regex_syntax::parse(&alphabet.restrict_text(&written).unwrap()).unwrap();
            let [whole, shrunken, of_text] = [pattern, shrunken, of_text]
                .map(|it| PikeVM::new_from_nfa(NFA::compiler().build_from_hir(&it).unwrap()).unwrap());
            let groups = |regex: &PikeVM, text: &str| {
                let mut groups = regex.create_captures();
                regex.captures(&mut regex.create_cache(), text, &mut groups);
                Vec::from_iter(groups.iter())
            };
            for text in texts {
                prop_assert_eq!(groups(&shrunken, &alphabet.spell(&text)), groups(&whole, &text));
                prop_assert_eq!(groups(&of_text, &alphabet.spell(&text)), groups(&whole, &text));
            }
        }
    }
}

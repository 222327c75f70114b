//! The width of a pattern: at how many of its places a search can be at once. At worst a search
//! takes that many steps for each byte of its text. It is read from the pattern's syntax, which is
//! quick whatever compiling would cost.

use itertools::Itertools;
use regex_syntax::ast::{
    Ast, ClassPerlKind, ClassSet, ClassSetItem, RepetitionKind,
    RepetitionRange::{AtLeast, Bounded, Exactly},
    parse::ParserBuilder,
};

/// Each step copies the places of all groups, and so many take as long as the step itself.
const GROUPS_PER_STEP: usize = 16;
/// More than an alphabet has.
const RANGE_CHARACTERS_MAX: u32 = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Dialect {
    Regex,
    Like,
    /// Of `has_token`.
    Needle,
}

impl Dialect {
    /// That of the second argument of a function or operator that searches its first.
    pub fn of(function: &str) -> Option<Self> {
        match function {
            "regexp_like" | "regexp_match" | "regexp_count" | "regexp_replace" | "regexp_instr"
            | "~" | "~*" | "!~" | "!~*" => Some(Self::Regex),
            "LIKE" | "ILIKE" | "NOT LIKE" | "NOT ILIKE" => Some(Self::Like),
            "has_token" => Some(Self::Needle),
            _ => None,
        }
    }

    pub fn width(self, pattern: &str) -> usize {
        match self {
            Self::Regex => {
                let with_groups = |regex| {
                    let mut groups = 0;
                    width(&regex, &mut groups).saturating_mul(1 + groups / GROUPS_PER_STEP)
                };
                readings(pattern).map(with_groups).max().unwrap_or(0)
            }
            Self::Like => pattern
                .split(['%', '_', '\\'])
                .map(|text| 1 + overlaps(text.chars()))
                .sum(),
            Self::Needle => overlaps(
                pattern
                    .chars()
                    .skip_while(|it| it.is_ascii() && !it.is_ascii_alphanumeric()),
            ),
        }
    }
}

/// Those that may have much of Unicode. To ignore case, the regex library goes through each of
/// their characters.
pub(super) fn vast_classes(pattern: &str) -> usize {
    readings(pattern)
        .map(|regex| vast_in(&regex))
        .max()
        .unwrap_or(0)
}

/// Flags may come with a pattern, and `x` makes another of the same text.
pub(super) fn ways_with_spaces(pattern: &str) -> impl Iterator<Item = bool> {
    [
        false,
        pattern.contains(|it: char| it == '#' || it.is_whitespace()),
    ]
    .into_iter()
    .dedup()
}

/// What does not parse is left for DataFusion to refuse. The parser bounds their depth.
fn readings(pattern: &str) -> impl Iterator<Item = Ast> {
    ways_with_spaces(pattern).filter_map(|ignored| {
        ParserBuilder::new()
            .ignore_whitespace(ignored)
            .build()
            .parse(pattern)
            .ok()
    })
}

fn width(regex: &Ast, groups: &mut usize) -> usize {
    let character = |part: &Ast| {
        if let Ast::Literal(literal) = part {
            Some(literal.c)
        } else {
            None
        }
    };
    match regex {
        Ast::Concat(row) => (row
            .asts
            .chunk_by(|left, right| character(left).and(character(right)).is_some()))
        .map(|run| {
            if let [one] = run {
                width(one, groups)
            } else {
                overlaps(run.iter().filter_map(character))
            }
        })
        .fold(0, usize::saturating_add),
        Ast::Alternation(choice) => choice
            .asts
            .iter()
            .map(|it| width(it, groups))
            .fold(0, usize::saturating_add),
        Ast::Group(group) => {
            *groups += usize::from(group.is_capturing());
            width(&group.ast, groups).saturating_add(1)
        }
        Ast::Repetition(repetition) => {
            let copies = match repetition.op.kind {
                RepetitionKind::Range(Exactly(most) | AtLeast(most) | Bounded(_, most)) => {
                    most.max(1) as usize
                }
                _ => 1,
            };
            width(&repetition.ast, groups)
                .saturating_mul(copies)
                .saturating_add(1)
        }
        _ => 1,
    }
}

/// One match of plain text can begin inside another only where its first character comes again, in
/// any case.
fn overlaps(mut text: impl Iterator<Item = char>) -> usize {
    let Some(first) = text.next() else { return 0 };
    1 + text
        .filter(|other| !first.is_ascii() || !other.is_ascii() || first.eq_ignore_ascii_case(other))
        .count()
}

fn vast_in(regex: &Ast) -> usize {
    match regex {
        Ast::Concat(row) => row.asts.iter().map(vast_in).sum(),
        Ast::Alternation(choice) => choice.asts.iter().map(vast_in).sum(),
        Ast::Group(group) => vast_in(&group.ast),
        Ast::Repetition(repetition) => vast_in(&repetition.ast),
        Ast::ClassBracketed(class) => vast_in_set(&class.kind),
        Ast::ClassUnicode(_) => 1,
        _ => 0,
    }
}

fn vast_in_set(set: &ClassSet) -> usize {
    match set {
        ClassSet::BinaryOp(both) => 2 + vast_in_set(&both.lhs) + vast_in_set(&both.rhs),
        ClassSet::Item(item) => vast_in_item(item),
    }
}

fn vast_in_item(item: &ClassSetItem) -> usize {
    match item {
        ClassSetItem::Empty(_) | ClassSetItem::Literal(_) => 0,
        ClassSetItem::Range(range) => {
            usize::from(range.end.c as u32 - range.start.c as u32 > RANGE_CHARACTERS_MAX)
        }
        ClassSetItem::Ascii(class) => usize::from(class.negated),
        ClassSetItem::Perl(class) => {
            usize::from(class.negated || class.kind == ClassPerlKind::Word)
        }
        ClassSetItem::Unicode(_) => 1,
        ClassSetItem::Bracketed(class) => 1 + vast_in_set(&class.kind),
        ClassSetItem::Union(all) => all.items.iter().map(vast_in_item).sum(),
    }
}

#[cfg(test)]
mod tests {
    use super::{Dialect::*, *};

    #[test]
    fn plain_text_is_narrow_and_repeats_are_wide() {
        for (dialect, pattern, expected) in [
            (Regex, "upstream timed out", 2),
            (Regex, "timeout|refused|reset", 4),
            (Regex, r"took \d+ms", 4),
            (Regex, "[0-9a-f]{32}", 33),
            (Regex, "[0-7].{1000}x", 1003),
            (Regex, "(?:.{10}){2,10}", 121),
            (Regex, "aAaA", 4),
            // With the flag `x`, it is the group that is repeated.
            (Regex, "(?:.{10}) {10}", 121),
            (Regex, "(", 0),
            (Like, "%upstream timed out%", 5),
            (Like, "a____", 6),
            (Like, r"\aaaa", 6),
            (Needle, "timeout", 2),
            (Needle, "-aa.aa", 4),
        ] {
            assert_eq!(dialect.width(pattern), expected, "{pattern}");
        }
        assert_eq!(Regex.width(&"(.)".repeat(32)), 64 * 3);
        assert_eq!(
            Regex.width(&format!(".{}", "{4000000000}".repeat(3))),
            usize::MAX
        );
    }

    #[test]
    fn few_classes_are_vast() {
        assert_eq!(vast_classes(r"\w \W [^a-z] [\d\s.] [а-я] [[:alpha:]]"), 0);
        assert_eq!(
            vast_classes(r"\pL ([\w.]|[\S])+ [a-\x{FFFF}] [a[^b]] [[:^alpha:]]"),
            6
        );
    }
}

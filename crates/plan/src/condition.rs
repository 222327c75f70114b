//! What a predicate implies about the rows that pass it, in terms that indexes and footers can
//! refute.
//!
//! Invariant: every row for which the predicate is true meets the condition. The reverse need not
//! hold.

use std::{collections::HashMap, ops::RangeInclusive};

use stratum_format::{AttributeMap, Column, Fixed, Key, KeyClass, Severity};
use stratum_model::{TimeRange, TraceId, token::is_token_byte};

use crate::{Comparison, Extraction, Literal, MemberTest, Pattern, Postings, Predicate, Scalar};

/// Facts of which a matching row must have all, or any.
#[derive(Clone, Debug)]
pub enum Condition {
    /// Met by every row, if empty.
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Is(Fact),
}

/// Something about a single row.
#[derive(Clone, Debug)]
pub enum Fact {
    Time(TimeRange),
    Duration(RangeInclusive<i64>),
    Service(String),
    Severity(Severity),
    NotNull(Column),
    Key(Key),
}

impl Condition {
    const UNKNOWN: Self = Self::All(Vec::new());

    /// The strongest that is known to follow from `predicate`.
    pub fn of(predicate: &Predicate) -> Self {
        match predicate {
            Predicate::And(parts) => Self::All(parts.iter().map(Self::of).collect()),
            Predicate::Or(parts) => Self::Any(parts.iter().map(Self::of).collect()),
            Predicate::Exists(Scalar::Column(column)) => Self::not_null(column.clone()),
            Predicate::Compare(Scalar::Column(column), comparison, literal) => {
                Self::compared(column, *comparison, literal)
            }
            Predicate::In(Scalar::Column(column), literals) => {
                let equals = |literal| Self::compared(column, Comparison::Equal, literal);
                Self::Any(literals.iter().map(equals).collect())
            }
            Predicate::Matches(Scalar::Column(column), pattern) => match pattern {
                Pattern::Tokens(needle) => Self::holds(column.clone(), needle),
                // An escape could hide a wildcard.
                Pattern::Like(pattern) if !pattern.contains('\\') => {
                    let holds = |needle| Self::holds(column.clone(), needle);
                    Self::All(whole_tokens(pattern).map(holds).collect())
                }
                _ => Self::not_null(column.clone()),
            },
            Predicate::Matches(Scalar::Extract(of, extraction), pattern) => {
                match (of.as_column(), extraction, pattern) {
                    (
                        Some(Column::Whole(AttributeMap::Attributes)),
                        Extraction::Values,
                        Pattern::Tokens(needle),
                    ) => Key::of_needle(needle).map_or(Self::UNKNOWN, Self::key),
                    (
                        Some(events @ Column::Fixed(Fixed::Events)),
                        Extraction::Exceptions,
                        Pattern::Tokens(needle),
                    ) => Self::holds(events.clone(), needle),
                    (column, ..) => column.cloned().map_or(Self::UNKNOWN, Self::not_null),
                }
            }
            Predicate::HasMember(members, test) => {
                let in_root = |(root, _): &(Scalar, _)| match (root.as_column().cloned(), test) {
                    // The index has the ids in the JSON of these, and in it a member is whole tokens.
                    (
                        Some(
                            column @ (Column::Fixed(Fixed::Events)
                            | Column::Attribute(AttributeMap::Attributes, _)),
                        ),
                        MemberTest::Equals(value),
                    ) => Self::holds(column, never_escaped(value)),
                    (column, _) => column.map_or(Self::UNKNOWN, Self::not_null),
                };
                Self::Any(members.roots().iter().map(in_root).collect())
            }
            Predicate::Not(part) if let Predicate::Matches(Scalar::Column(column), _) = &**part => {
                Self::not_null(column.clone())
            }
            _ => Self::UNKNOWN,
        }
    }

    fn compared(column: &Column, comparison: Comparison, literal: &Literal) -> Self {
        let fact = match (column, literal) {
            (Column::Fixed(Fixed::Time), Literal::Integer(bound)) => {
                comparison.range(*bound).map(Fact::Time)
            }
            (Column::Fixed(Fixed::Duration), Literal::Integer(bound)) => comparison
                .range(*bound)
                .map(|range| Fact::Duration(range.min..=range.max)),
            (_, Literal::Text(value)) if comparison == Comparison::Equal => {
                return Self::equals(column.clone(), value);
            }
            _ => None,
        };
        fact.map_or(Self::UNKNOWN, Self::Is)
    }

    fn key(key: Key) -> Self {
        Self::Is(Fact::Key(key))
    }

    fn not_null(column: Column) -> Self {
        match &column {
            Column::Whole(_) => Self::UNKNOWN,
            Column::Fixed(_) => Self::Is(Fact::NotNull(column)),
            Column::Attribute(attribute_map, name) => Self::All(vec![
                Self::key(Key::of_name(*attribute_map, name)),
                Self::Is(Fact::NotNull(column)),
            ]),
        }
    }

    /// The column has the tokens of `needle`, whole and together.
    fn holds(column: Column, needle: &str) -> Self {
        let mut parts = Vec::new();
        if column == Column::Fixed(Fixed::Body) {
            Key::for_each_word(needle, |word| parts.push(Self::key(word)));
        }
        if matches!(
            column,
            Column::Fixed(Fixed::Body | Fixed::Name | Fixed::Events)
                | Column::Attribute(AttributeMap::Attributes, _)
        ) {
            parts.extend(Key::of_needle(needle).map(Self::key));
        }
        // An id says far more than its attribute's name, which may have postings in every service.
        let has_id =
            matches!(parts[..], [.., Self::Is(Fact::Key(key))] if key.class() == KeyClass::Id);
        parts.push(match has_id {
            true => Self::Is(Fact::NotNull(column)),
            false => Self::not_null(column),
        });
        Self::All(parts)
    }

    fn equals(column: Column, value: &str) -> Self {
        match column {
            Column::Fixed(Fixed::Service) => Self::Is(Fact::Service(value.to_owned())),
            Column::Fixed(Fixed::TraceId) => Self::Any(
                TraceId::from_hex(value)
                    .map(Key::of_trace)
                    .map(Self::key)
                    .into_iter()
                    .collect(),
            ),
            Column::Fixed(Fixed::Host) | Column::Attribute(AttributeMap::Resource, _) => {
                Self::All(vec![
                    Self::key(Key::of_resource_value(value)),
                    Self::Is(Fact::NotNull(column)),
                ])
            }
            Column::Fixed(Fixed::Level | Fixed::Status) => Self::All(vec![
                Self::Is(Fact::Severity(Severity::of(value.as_bytes()))),
                Self::not_null(column),
            ]),
            // A long name looks like an id, but is on many rows, which counts tell sooner.
            Column::Fixed(Fixed::Name) => Self::not_null(column),
            _ => Self::holds(column, value),
        }
    }

    /// Whether only rows with certain traces or other ids can meet it.
    pub fn names_ids(&self) -> bool {
        self.needs_key(|key| matches!(key.class(), KeyClass::Trace | KeyClass::Id))
    }

    /// Whether it cannot be met without one of the keys that `is_among`.
    pub fn needs_key(&self, is_among: impl Fn(Key) -> bool) -> bool {
        !self.may_hold(&|fact| !matches!(fact, Fact::Key(key) if is_among(*key)))
    }

    /// All that it mentions, with repeats.
    pub fn keys(&self) -> Vec<Key> {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().flat_map(Self::keys).collect(),
            Self::Is(Fact::Key(key)) => vec![*key],
            Self::Is(_) => Vec::new(),
        }
    }

    /// Where it can be met, given where some keys are.
    pub fn postings(&self, of_keys: &HashMap<Key, Postings>) -> Postings {
        match self {
            Self::All(parts) => parts
                .iter()
                .map(|part| part.postings(of_keys))
                .fold(Postings::Anywhere, Postings::intersection),
            Self::Any(parts) => Postings::union(parts.iter().map(|part| part.postings(of_keys))),
            Self::Is(Fact::Service(service)) => Postings::of([(service.clone(), TimeRange::ALL)]),
            Self::Is(Fact::Key(key)) => of_keys.get(key).cloned().unwrap_or(Postings::Anywhere),
            Self::Is(_) => Postings::Anywhere,
        }
    }

    /// Whether some row may meet the condition, given whether some row may have each fact.
    pub fn may_hold(&self, may_have: &impl Fn(&Fact) -> bool) -> bool {
        match self {
            Self::All(parts) => parts.iter().all(|part| part.may_hold(may_have)),
            Self::Any(parts) => parts.iter().any(|part| part.may_hold(may_have)),
            Self::Is(fact) => may_have(fact),
        }
    }

    /// A range that holds the time of every row that meets the condition.
    pub fn times(&self) -> TimeRange {
        match self {
            Self::All(parts) => parts
                .iter()
                .map(Self::times)
                .fold(TimeRange::ALL, TimeRange::intersection),
            Self::Any(parts) => parts
                .iter()
                .map(Self::times)
                .fold(TimeRange::EMPTY, TimeRange::hull),
            Self::Is(Fact::Time(range)) => *range,
            Self::Is(_) => TimeRange::ALL,
        }
    }
}

/// The longest part of a member's text that the index is sure to have as whole tokens. In JSON within a
/// JSON string an escape is escaped again, and the index decodes only once. What is left of `\n` or
/// `\u003c` then runs into the token after it, and cuts short the one that it was in.
fn never_escaped(text: &str) -> &str {
    let may_be_escaped = |it: char| !it.is_ascii() || it.is_control() || "<>&='+`".contains(it);
    let is_in_token = |it: char| it.is_ascii_alphanumeric() || matches!(it, '[' | ';');
    let parts = text
        .split_inclusive(may_be_escaped)
        .enumerate()
        .map(|(at, part)| {
            let part = if at > 0 {
                part.trim_start_matches(is_in_token)
            } else {
                part
            };
            match part.strip_suffix(may_be_escaped) {
                Some(start) if !part.is_ascii() => start.trim_end_matches(is_in_token),
                start => start.unwrap_or(part),
            }
        });
    parts
        .max_by_key(|it| (Key::of_needle(it).is_some(), it.len()))
        .unwrap_or_default()
}

/// The parts of a `LIKE` pattern that any match holds as whole tokens: not those that touch a
/// wildcard.
fn whole_tokens(pattern: &str) -> impl Iterator<Item = &str> {
    // A wildcard may stand for part of a colour code, too.
    let is_in_token =
        |c: char| !c.is_ascii() || is_token_byte(c as u8) || matches!(c, '[' | ';' | ':');
    let last = pattern.split(['%', '_']).count() - 1;
    pattern
        .split(['%', '_'])
        .enumerate()
        .map(move |(position, literal)| {
            let literal = if position > 0 {
                literal.trim_start_matches(is_in_token)
            } else {
                literal
            };
            if position < last {
                literal.trim_end_matches(is_in_token)
            } else {
                literal
            }
        })
}

impl Comparison {
    /// The integers that stand so to `bound`, unless they are two ranges.
    fn range(self, bound: i64) -> Option<TimeRange> {
        Some(match self {
            Self::Equal => TimeRange::at(bound),
            Self::NotEqual => return None,
            Self::AtLeast => TimeRange::since(bound),
            Self::AtMost => TimeRange::until(bound),
            Self::Above => bound
                .checked_add(1)
                .map_or(TimeRange::EMPTY, TimeRange::since),
            Self::Below => bound
                .checked_sub(1)
                .map_or(TimeRange::EMPTY, TimeRange::until),
        })
    }
}

impl Predicate {
    /// The times that pass, if it is nothing but a bound on `time`.
    pub fn exact_times(&self) -> Option<TimeRange> {
        let Self::Compare(value, comparison, Literal::Integer(bound)) = self else {
            return None;
        };
        comparison.range(*bound).filter(|_| value.is(Fixed::Time))
    }

    /// The traces whose rows pass, if it is nothing but a list of them.
    pub fn exact_traces(&self) -> Option<Vec<TraceId>> {
        let (value, literals) = match self {
            Self::Or(parts) => {
                let lists: Option<Vec<_>> = parts.iter().map(Self::exact_traces).collect();
                return Some(lists?.concat());
            }
            Self::Compare(value, Comparison::Equal, one) => (value, std::slice::from_ref(one)),
            Self::In(value, literals) => (value, &literals[..]),
            _ => return None,
        };
        // Ids are shown in lower case, so no row equals one in upper case.
        let texts = literals.iter().filter_map(Literal::as_text);
        let texts = texts.filter(|text| !text.bytes().any(|byte| byte.is_ascii_uppercase()));
        value
            .is(Fixed::TraceId)
            .then(|| texts.filter_map(TraceId::from_hex).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::never_escaped;

    #[test]
    fn a_member_is_not_looked_up_by_a_token_that_an_escape_may_touch() {
        for (text, part) in [
            ("/pay/8f3a77c1d2", "/pay/8f3a77c1d2"),
            ("8f3a77c1d2\nat Pay", "8f3a77c1d2"),
            ("order\n8f3a77c1d2", "order"),
            ("order <8f3a77c1d2>", "order "),
            ("to 8f3a77c1d2é", "to "),
            ("café 8f3a77c1d2", " 8f3a77c1d2"),
        ] {
            assert_eq!(never_escaped(text), part);
        }
    }
}

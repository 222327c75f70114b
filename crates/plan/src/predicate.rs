//! The tests that a request can put to one row.
//!
//! They follow SQL's three-valued logic: a test of a NULL is NULL, `NOT` leaves it NULL, and a row
//! passes only if the whole predicate is true. A search's `-host:a` is therefore
//! [`Predicate::NotTrue`], which also passes the rows that have no host.

use std::cmp::Ordering;

use arrow::datatypes::DataType;
use itertools::Itertools;
use stratum_format::Column;
use stratum_model::Signal;

use crate::{InvalidRequest, MemberTest, Members, Scalar, request::require};

/// Which rows a request is about.
#[derive(Clone, Debug, PartialEq)]
pub enum Predicate {
    /// True, if empty.
    And(Vec<Predicate>),
    /// False, if empty.
    Or(Vec<Predicate>),
    /// SQL's `NOT`: NULL stays NULL.
    Not(Box<Predicate>),
    /// SQL's `IS NOT TRUE`: never NULL.
    NotTrue(Box<Predicate>),
    /// `IS NOT NULL`.
    Exists(Scalar),
    /// The literal is of the scalar's type.
    Compare(Scalar, Comparison, Literal),
    /// Whether it equals one of some texts, integers or times.
    In(Scalar, Vec<Literal>),
    /// A search of a text.
    Matches(Scalar, Pattern),
    /// Whether any of some members passes. Never NULL.
    HasMember(Members, MemberTest),
    /// Passes about `below` in 2^32 rows, by a hash of these values. So the same request gets the
    /// same sample, and a sample by `trace_id` has whole traces.
    Sampled { by: Vec<Scalar>, below: u32 },
}

/// What [`Predicate::Matches`] looks for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Pattern {
    /// A word or a phrase, as whole tokens in any case.
    Tokens(String),
    /// SQL's `LIKE`, with a backslash for its escape.
    Like(String),
    /// SQL's `ILIKE`.
    LikeInAnyCase(String),
    /// A regular expression, anywhere in the text.
    Regex(String),
    /// A range of IP addresses in CIDR notation, of which the whole text is one.
    Subnet(String),
}

/// A pattern for `LIKE` that matches `pieces` in order, with any text between them.
pub fn like<'a>(pieces: impl IntoIterator<Item = &'a str>) -> String {
    let escaped = |piece: &str| {
        piece
            .replace('\\', r"\\")
            .replace('%', r"\%")
            .replace('_', r"\_")
    };
    pieces.into_iter().map(escaped).join("%")
}

/// A constant. A time is its nanoseconds.
#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    Text(String),
    Integer(i64),
    Float(f64),
}

/// How a value must stand to a literal. Texts are compared by their bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    NotEqual,
    Below,
    AtMost,
    Above,
    AtLeast,
}

impl Comparison {
    /// Whether it holds of a value that stands so to the literal.
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Below => ordering.is_lt(),
            Self::AtMost => ordering.is_le(),
            Self::Above => ordering.is_gt(),
            Self::AtLeast => ordering.is_ge(),
        }
    }

    /// As SQL writes it.
    pub fn symbol(self) -> &'static str {
        match self {
            Self::Equal => "=",
            Self::NotEqual => "!=",
            Self::Below => "<",
            Self::AtMost => "<=",
            Self::Above => ">",
            Self::AtLeast => ">=",
        }
    }
}

impl Predicate {
    /// Passes every row.
    pub const TRUE: Self = Self::And(Vec::new());
    /// Passes none.
    pub const FALSE: Self = Self::Or(Vec::new());

    /// All of `parts`, with no needless nesting.
    pub fn all(parts: impl IntoIterator<Item = Self>) -> Self {
        let flat = |part| {
            if let Self::And(parts) = part {
                parts
            } else {
                vec![part]
            }
        };
        let mut parts: Vec<_> = parts.into_iter().flat_map(flat).collect();
        if parts.len() == 1 {
            parts.remove(0)
        } else {
            Self::And(parts)
        }
    }

    /// Any of `parts`, with no needless nesting.
    pub fn any(parts: impl IntoIterator<Item = Self>) -> Self {
        let flat = |part| {
            if let Self::Or(parts) = part {
                parts
            } else {
                vec![part]
            }
        };
        let mut parts: Vec<_> = parts.into_iter().flat_map(flat).collect();
        if parts.len() == 1 {
            parts.remove(0)
        } else {
            Self::Or(parts)
        }
    }

    /// `value = literal`.
    pub fn equals(value: impl Into<Scalar>, literal: impl Into<Literal>) -> Self {
        Self::Compare(value.into(), Comparison::Equal, literal.into())
    }

    /// The parts that must all hold.
    pub fn conjuncts(&self) -> &[Self] {
        if let Self::And(parts) = self {
            parts
        } else {
            std::slice::from_ref(self)
        }
    }

    /// The columns and time buckets that it tests, with repeats.
    pub fn leaves(&self) -> Vec<&Scalar> {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().flat_map(Self::leaves).collect(),
            Self::Not(part) | Self::NotTrue(part) => part.leaves(),
            Self::Exists(value)
            | Self::Compare(value, ..)
            | Self::In(value, _)
            | Self::Matches(value, _) => value.leaves(),
            Self::HasMember(members, _) => members.leaves(),
            Self::Sampled { by, .. } => by.iter().flat_map(Scalar::leaves).collect(),
        }
    }

    /// The stored columns that it reads, with repeats.
    pub fn columns(&self) -> impl Iterator<Item = Column> {
        self.leaves().into_iter().map(Scalar::column_of_leaf)
    }

    pub(crate) fn check(&self, signal: Signal) -> Result<(), InvalidRequest> {
        let type_of = |value: &Scalar| value.check(signal).map(|()| value.data_type());
        let is_valid = match self {
            Self::And(parts) | Self::Or(parts) => {
                return parts.iter().try_for_each(|part| part.check(signal));
            }
            Self::Not(part) | Self::NotTrue(part) => return part.check(signal),
            Self::Exists(value) => return value.check(signal),
            Self::Compare(value, _, literal) => literal.is_of(&type_of(value)?),
            Self::In(value, literals) => {
                let data_type = type_of(value)?;
                (matches!(data_type, DataType::Utf8View | DataType::Int64)
                    || data_type.is_temporal())
                    && literals.iter().all(|literal| literal.is_of(&data_type))
            }
            Self::Matches(value, _) => type_of(value)? == DataType::Utf8View,
            Self::HasMember(members, test) => {
                (members.map().is_some() || type_of(members.within())? == DataType::Utf8View)
                    && test.is_valid()
            }
            Self::Sampled { by, .. } => by
                .iter()
                .try_fold(true, |all, it| Ok(all && !type_of(it)?.is_nested()))?,
        };
        require(is_valid, self)
    }
}

impl Literal {
    /// Whether a value of this type can be compared with it.
    pub fn is_of(&self, data_type: &DataType) -> bool {
        matches!(
            (self, data_type),
            (Self::Text(_), DataType::Utf8View)
                | (Self::Integer(_), DataType::Int64 | DataType::Timestamp(..))
                | (Self::Float(_), DataType::Float64)
        )
    }

    /// `None` for a number.
    pub fn as_text(&self) -> Option<&str> {
        if let Self::Text(text) = self {
            Some(text)
        } else {
            None
        }
    }
}

impl From<&str> for Literal {
    fn from(text: &str) -> Self {
        Self::Text(text.to_owned())
    }
}

impl From<String> for Literal {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl From<i64> for Literal {
    fn from(number: i64) -> Self {
        Self::Integer(number)
    }
}

/// Whether a word or a phrase has an id in it.
///
/// The index takes any long token for one, but `NullPointerException` is not: summaries count it, and
/// they know only bodies. Letters that were drawn at random have few vowels, or change case often.
pub fn looks_like_id(text: &str) -> bool {
    let is_word = |token: &str| {
        let vowels = token
            .chars()
            .filter(|it| !it.is_ascii() || "aeiouyAEIOUY".contains(*it))
            .count();
        let pairs = token.as_bytes().windows(2);
        let changes = pairs
            .filter(|pair| pair[0].is_ascii_uppercase() != pair[1].is_ascii_uppercase())
            .count();
        let is_hex = token.bytes().all(|it| it.is_ascii_hexdigit());
        let length = token.chars().count();
        !is_hex && vowels * 4 > length && changes * 5 < length * 2
    };
    let has_id = |text: &str| stratum_format::Key::of_needle(text).is_some();
    let mut tokens = text.split(|it: char| !it.is_alphanumeric());
    has_id(text)
        && (text.bytes().any(|it| it.is_ascii_digit())
            || tokens.any(|it| has_id(it) && !is_word(it)))
}

#[cfg(test)]
mod tests {
    use super::looks_like_id;

    #[test]
    fn a_long_word_is_no_id() {
        for id in [
            "pay_8f3a77c1",
            "user_4821",
            "10.2.0.17",
            "ch_AbCdEfGhIjKlMn",
            "deadbeefcafebabe",
            "xkqzvtrmwplbnd",
        ] {
            assert!(looks_like_id(id), "{id}");
        }
        for word in [
            "NullPointerException",
            "authentication failed",
            "IllegalStateException",
            "подключение",
            "status 503",
        ] {
            assert!(!looks_like_id(word), "{word}");
        }
    }
}

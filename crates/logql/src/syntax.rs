//! The parts of a log query, as they were written.

use serde::{Deserialize, Serialize};

/// `name = "value"`, or the same with `!=`, `=~` or `!~`. A label that is missing is empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Matcher {
    pub name: String,
    pub value: String,
    /// The value is in RE2's syntax, and must match the whole label.
    pub is_regex: bool,
    pub is_negated: bool,
}

impl Matcher {
    /// Whether it is `=~".*"`, for which Loki reads no label.
    pub(crate) fn is_idle(&self) -> bool {
        self.is_regex && !self.is_negated && self.value == "(?s).*"
    }
}

/// `|= "a" or "b"`, or the same with `!=`, `|~` or `!~`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LineFilter {
    pub alternatives: Vec<String>,
    pub is_regex: bool,
    /// It drops the lines that have any of the alternatives.
    pub is_negated: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Line(LineFilter),
    Filter(Filter),
    /// With the labels to extract and their paths, unless all are wanted.
    Json(Vec<(String, String)>),
    Logfmt {
        /// Likewise, with their keys.
        listed: Vec<(String, String)>,
        is_strict: bool,
        keeps_empty: bool,
    },
    Pattern(String),
    Regexp(String),
    LineFormat(String),
    LabelFormat(Vec<(String, Assignment)>),
    Drop(Vec<Item>),
    Keep(Vec<Item>),
    Unwrap(String, Unit),
}

/// A test of labels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    All(Vec<Filter>),
    Any(Vec<Filter>),
    Text(Matcher),
    /// The bound is finite, and in seconds if it is a duration.
    Amount(String, Comparison, f64, Unit),
}

/// How a label is read as a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unit {
    Number,
    Duration,
    Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Below,
    AtMost,
    Above,
    AtLeast,
}

impl Comparison {
    /// Only `!=` holds of a NaN.
    pub fn holds(self, left: f64, right: f64) -> bool {
        match self {
            Self::Equal => left == right,
            Self::NotEqual => left != right,
            Self::Below => left < right,
            Self::AtMost => left <= right,
            Self::Above => left > right,
            Self::AtLeast => left >= right,
        }
    }
}

/// What `label_format` gives a label.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Assignment {
    /// The value of this label, which is removed.
    Rename(String),
    Template(String),
}

/// What `drop` or `keep` lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Name(String),
    Matching(Matcher),
}

/// `by (…)` or `without (…)`, and likewise `on (…)` or `ignoring (…)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Grouping {
    By(Vec<String>),
    Without(Vec<String>),
}

impl Grouping {
    pub const NO_LABEL: Self = Self::By(Vec::new());
    pub const EVERY_LABEL: Self = Self::Without(Vec::new());

    pub fn keeps(&self, name: &str) -> bool {
        match self {
            Self::By(names) => names.iter().any(|it| it == name),
            Self::Without(names) => names.iter().all(|it| it != name),
        }
    }
}

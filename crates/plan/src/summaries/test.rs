//! A predicate as a tree over tests that a summary can judge one by one.

use stratum_summary::{DurationBucket, Truth};

use crate::{Comparison, Predicate, Scalar};

/// The logic of a predicate.
#[derive(Clone, Debug)]
pub enum Test {
    And(Vec<Test>),
    Or(Vec<Test>),
    Not(Box<Test>),
    NotTrue(Box<Test>),
    /// By its number.
    Leaf(usize),
}

/// A test that has no logic in it.
#[derive(Clone, Debug)]
pub struct Leaf {
    pub predicate: Predicate,
    pub kind: LeafKind,
    /// The number of a term that every row has which passes.
    pub term: Option<usize>,
}

/// What it takes to judge a leaf.
#[derive(Clone, Debug)]
pub enum LeafKind {
    /// The values of the fields with these numbers, and perhaps the service and the severity.
    Fields(Vec<usize>),
    /// Whether the body has the phrase with this number.
    Phrase(usize),
    /// Whether it matches the regex or the `LIKE` with this number.
    Regex(usize),
    /// The body's pattern.
    Pattern,
    Duration(Comparison, i64),
    /// Whether the time is less round than some others, which only its term tells.
    Unround,
}

impl Test {
    /// Whether something holds of the number of each leaf.
    pub(super) fn all_leaves(&self, holds: &impl Fn(usize) -> bool) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().all(|it| it.all_leaves(holds)),
            Self::Not(part) | Self::NotTrue(part) => part.all_leaves(holds),
            Self::Leaf(number) => holds(*number),
        }
    }

    /// What it may give, from what each leaf may.
    pub fn truth(&self, of_leaf: &impl Fn(usize) -> Truth) -> Truth {
        match self {
            Self::And(parts) => parts
                .iter()
                .fold(Truth::TRUE, |all, it| all.and(it.truth(of_leaf))),
            Self::Or(parts) => parts
                .iter()
                .fold(Truth::FALSE, |any, it| any.or(it.truth(of_leaf))),
            Self::Not(part) => part.truth(of_leaf).negated(),
            Self::NotTrue(part) => part.truth(of_leaf).not_true(),
            Self::Leaf(number) => of_leaf(*number),
        }
    }
}

impl Leaf {
    /// Whether the service and the severity are enough.
    pub fn is_of_label(&self) -> bool {
        matches!(&self.kind, LeafKind::Fields(fields) if fields.is_empty())
    }

    /// Whether it only asks if a field is there, which is known even of a hidden value.
    pub fn ignores_values(&self) -> bool {
        matches!(self.predicate, Predicate::Exists(Scalar::Column(_)))
    }
}

impl Comparison {
    /// What it may give for the durations of a bucket. Spans without one are among the negative ones.
    pub fn truth_within(self, bucket: DurationBucket, bound: i64) -> Truth {
        let (low, high) = bucket.durations().into_inner();
        let at = |value: i64| Truth::from(Some(self.holds(value.cmp(&bound))));
        let known = at(low) | at(bound.max(low).min(high)) | at(high);
        if low < 0 { known | Truth::NULL } else { known }
    }
}

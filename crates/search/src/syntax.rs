//! A query as it was typed, before any name is looked up.

use std::ops::Range;

#[derive(Clone, Debug)]
pub(crate) enum Query {
    /// Matches everything, if empty.
    All(Vec<Query>),
    Any(Vec<Query>),
    Not(Box<Query>),
    Term(Term),
}

#[derive(Clone, Debug)]
pub(crate) struct Term {
    /// Absent for free text.
    pub field: Option<String>,
    pub comparison: Comparison,
    pub form: Form,
    pub value: String,
    /// Where the value is.
    pub at: Range<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    /// A `*` in it stands for any text.
    Word,
    Quoted,
    Regex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Is,
    Below,
    AtMost,
    Above,
    AtLeast,
}

impl Comparison {
    /// The same in a query and in SQL.
    pub fn symbol(self) -> &'static str {
        self.typed().symbol()
    }

    /// As a predicate has it.
    pub fn typed(self) -> stratum_plan::Comparison {
        use stratum_plan::Comparison::*;
        match self {
            Self::Is => Equal,
            Self::Below => Below,
            Self::AtMost => AtMost,
            Self::Above => Above,
            Self::AtLeast => AtLeast,
        }
    }
}

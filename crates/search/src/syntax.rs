//! A query as it was typed, before any name is looked up.

use std::ops::Range;

use stratum_plan::{Pattern, Subnet};

use crate::relation::RelationKind;

/// What other languages put between the items of a list.
pub(crate) const LIST_SEPARATORS: [char; 3] = [',', ';', '|'];

#[derive(Clone, Debug)]
pub(crate) enum Query {
    /// Matches everything, if empty.
    All(Vec<Query>),
    Any(Vec<Query>),
    Not(Box<Query>),
    Term(Term),
    /// `in_trace:(filter)` or `under:(filter)`.
    Related(RelationKind, Box<Query>),
}

impl Query {
    /// From left to right, without those inside relations.
    pub fn terms(&self) -> Vec<&Term> {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().flat_map(Self::terms).collect(),
            Self::Not(part) => part.terms(),
            Self::Term(term) => vec![term],
            Self::Related(..) => Vec::new(),
        }
    }

    pub fn has_relations(&self) -> bool {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().any(Self::has_relations),
            Self::Not(part) => part.has_relations(),
            Self::Term(_) => false,
            Self::Related(..) => true,
        }
    }

    /// The parts that were typed one after another, without a pasted line's reading as text.
    pub fn typed_parts(&self) -> Vec<&Self> {
        match self {
            Self::All(parts) => parts.iter().flat_map(Self::typed_parts).collect(),
            Self::Any(readings) => match &readings[..] {
                [typed, Self::Term(line)] if line.field.is_none() && line.pasted.is_some() => {
                    typed.typed_parts()
                }
                _ => vec![self],
            },
            _ => vec![self],
        }
    }
}

/// A whole text: a filter, and the steps after it.
#[derive(Clone, Debug)]
pub(crate) struct Statement {
    pub filter: Query,
    /// Where the filter's text ends.
    pub filter_end: usize,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug)]
pub(crate) struct Step {
    pub kind: StepKind,
    /// Where its keyword is.
    pub at: Range<usize>,
    pub end: usize,
}

#[derive(Clone, Debug)]
pub(crate) enum StepKind {
    ParseJson,
    ParseLogfmt,
    /// With a name for each `*`.
    ParsePattern(Name, Vec<Name>),
    ParseRegex(Name),
    Where(Query),
    Stats {
        measures: Vec<Measurement>,
        groups: Vec<Call>,
    },
    /// Each with whether it descends.
    Sort(Vec<(Name, bool)>),
    Limit(usize),
    Fields(Vec<Name>),
}

/// A word or a quoted text within a step.
#[derive(Clone, Debug)]
pub(crate) struct Name {
    pub text: String,
    pub at: Range<usize>,
}

/// Such as `host`, `count()` or `p99(duration) as slow`.
#[derive(Clone, Debug)]
pub(crate) struct Call {
    pub name: Name,
    pub has_brackets: bool,
    pub argument: Option<Name>,
    pub alias: Option<Name>,
}

/// One item of a `stats` step, such as `count()` or `count_if(level:error) / count() as share`.
#[derive(Clone, Debug)]
pub(crate) struct Measurement {
    pub expression: Expression,
    /// As it was typed, or its alias.
    pub name: String,
}

#[derive(Clone, Debug)]
pub(crate) enum Expression {
    Measure(Call),
    /// With the place of its filter.
    CountIf(Query, Range<usize>),
    Number(f64),
    /// One of `+`, `-`, `*` and `/`.
    Arithmetic(Box<Expression>, char, Box<Expression>),
}

impl Call {
    /// That of its column.
    pub fn column_name(&self) -> String {
        match (&self.alias, &self.argument) {
            (Some(alias), _) => alias.text.clone(),
            (None, Some(of)) if self.name.text != "time" => {
                format!("{}({})", self.name.text, of.text)
            }
            (None, _) => self.name.text.clone(),
        }
    }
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
    /// Where the field's name is, unless that stands before a bracket and is shared with others.
    pub name_at: Option<Range<usize>>,
    /// The whole term, if it may well be text from a log: `shard=3`, `db.example.com:5432` or a line.
    pub pasted: Option<String>,
    /// It is one reading of words that may be mere text, as `level = 3` is. If its field cannot
    /// have its value, it matches nothing, and is no mistake.
    pub is_tentative: bool,
    /// Its operator follows a space, as in `code = 200`. That compares numbers, and not only their texts.
    pub is_spaced: bool,
}

impl Term {
    /// Free text, as if it had been typed in quotes.
    pub fn text(value: String, at: Range<usize>) -> Self {
        Self {
            field: None,
            comparison: Comparison::Is,
            form: Form::Quoted,
            value,
            at,
            name_at: None,
            pasted: None,
            is_tentative: false,
            is_spaced: false,
        }
    }

    /// Of a word in single or typographic quotes, the same without them. Those may also be part of
    /// a stored value, so both are looked for.
    pub fn unquoted(&self) -> Option<Self> {
        let mut characters = self.value.chars();
        let closing = closing_quote(characters.next()?)?;
        let value = characters.as_str().strip_suffix(closing)?;
        (self.form == Form::Word && value.chars().next().and_then(closing_quote).is_none()).then(
            || Self {
                value: value.to_owned(),
                ..self.clone()
            },
        )
    }

    /// If it is a word such as `10.0.0.0/8`.
    pub fn subnet(&self) -> Option<Pattern> {
        let is_one = self.form == Form::Word && Subnet::new(&self.value).is_some();
        is_one.then(|| Pattern::Subnet(self.value.clone()))
    }

    /// Where it is, with its field.
    pub fn whole(&self) -> Range<usize> {
        self.name_at.as_ref().unwrap_or(&self.at).start..self.at.end
    }
}

/// Of the quotes that SQL uses, and that chat programs make of plain ones.
pub(crate) fn closing_quote(opening: char) -> Option<char> {
    match opening {
        '\'' => Some('\''),
        '‘' => Some('’'),
        '“' => Some('”'),
        _ => None,
    }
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

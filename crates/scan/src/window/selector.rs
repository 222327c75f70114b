//! A predicate, as operations on sets of a block's rows.
//!
//! A phrase is looked up in the inverted index. Every other test is the [`Formula`] that a scan would
//! use. If it reads one field, it is evaluated once for each dictionary, and rows are selected by their
//! codes. Otherwise it is evaluated row by row.

use std::{ops::Range, sync::Arc};

use ahash::AHashMap;
use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, new_null_array},
    buffer::BooleanBuffer,
};
use itertools::Itertools;
use parking_lot::Mutex;
use stratum_format::{Column, Fixed};
use stratum_plan::{Pattern, Predicate};
use stratum_summary::Phrase;
use stratum_window::{Block, CodeSet, Dictionary, Part, Selection};

use super::Gathered;
use crate::{
    Columns, Compiler, Formula, Interrupt, Result,
    evaluate::{SHORT_NEEDLE_BYTES_MAX, only_true},
};

/// It is for blocks that have all been built before its first use, since dictionaries grow.
pub(super) enum Selector {
    All(Vec<Selector>),
    Any(Vec<Selector>),
    Complement(Box<Selector>),
    HasBody,
    HasPhrase(Box<Phrase>),
    /// It reads only fields.
    Fields(FieldTest),
    /// It reads times or durations.
    Rows(Formula),
}

pub(super) struct FieldTest {
    formula: Formula,
    /// By the address of a dictionary: the codes that pass, where the formula's other fields are NULL.
    passing: Mutex<AHashMap<usize, Arc<CodeSet>>>,
}

/// What it searches bodies for, if it is such a search and the index of words decides it.
pub(super) fn phrase_of(predicate: &Predicate) -> Option<Phrase> {
    let Predicate::Matches(of, Pattern::Tokens(text)) = predicate else {
        return None;
    };
    let is_apt = of.is(Fixed::Body) && text.len() <= SHORT_NEEDLE_BYTES_MAX;
    let phrase = is_apt.then(|| Phrase::new(text))??;
    (!phrase.may_be_masked()).then_some(phrase)
}

impl Selector {
    /// Of the rows for which the predicate is `wanted`, and so not NULL.
    pub fn new(predicate: &Predicate, wanted: bool, compiler: &mut Compiler) -> Result<Self> {
        let only_column = predicate.columns().all_equal_value().ok();
        let is_one_test = only_column.is_some_and(|it| Part::of(&it).is_some());
        Ok(match predicate {
            Predicate::And(parts) | Predicate::Or(parts) if !is_one_test => {
                let parts = parts.iter().map(|it| Self::new(it, wanted, compiler));
                let mut parts: Vec<_> = parts.try_collect()?;
                // The others may then have only a few rows left to test.
                parts.sort_by_key(|it| !matches!(it, Self::Fields(_)));
                match matches!(predicate, Predicate::And(_)) == wanted {
                    true => Self::All(parts),
                    false => Self::Any(parts),
                }
            }
            Predicate::Not(negated) if !is_one_test => Self::new(negated, !wanted, compiler)?,
            Predicate::NotTrue(negated) if !is_one_test => match wanted {
                true => Self::Complement(Self::new(negated, true, compiler)?.into()),
                false => Self::new(negated, true, compiler)?,
            },
            _ if let Some(phrase) = phrase_of(predicate) => {
                let has_it = Self::HasPhrase(phrase.into());
                match wanted {
                    true => has_it,
                    false => Self::All(vec![Self::HasBody, Self::Complement(has_it.into())]),
                }
            }
            _ if wanted => Self::of_formula(compiler.predicate(predicate)?),
            _ => Self::of_formula(compiler.predicate(&Predicate::Not(predicate.clone().into()))?),
        })
    }

    fn of_formula(formula: Formula) -> Self {
        let is_field = |column| matches!(Part::of(column), Some(Part::Field(_)));
        if formula.columns.is_empty() || !formula.columns.iter().all(is_field) {
            return Self::Rows(formula);
        }
        let passing = Mutex::default();
        Self::Fields(FieldTest { formula, passing })
    }

    /// Those that pass, of the `rows` that are selected `among` them. `None` if the block cannot tell.
    pub fn select(
        &self,
        block: &Block,
        rows: &Range<usize>,
        among: Selection,
        interrupt: &Interrupt,
    ) -> Result<Option<Selection>> {
        let passing = match self {
            _ if matches!(among, Selection::None) => return Ok(Some(among)),
            Self::All(parts) => {
                let narrow = |so_far: Option<_>, part: &Self| {
                    so_far.map_or(Ok(None), |it| part.select(block, rows, it, interrupt))
                };
                return parts.iter().try_fold(Some(among), narrow);
            }
            Self::Any(parts) => {
                let mut so_far = Selection::None;
                for part in parts {
                    match part.select(block, rows, among.clone(), interrupt)? {
                        Some(Selection::All) => return Ok(Some(among)),
                        Some(more) => so_far = so_far | more,
                        None => return Ok(None),
                    }
                }
                return Ok(Some(so_far));
            }
            Self::Complement(of) => {
                (of.select(block, rows, among.clone(), interrupt)?).map(|it| !it)
            }
            Self::HasBody => block.words().map(|it| it.with_body(rows.clone())),
            Self::HasPhrase(phrase) => {
                (block.words()).and_then(|it| it.select(phrase, rows.clone(), &among))
            }
            Self::Fields(test) => Some(test.select(block, rows, &among, interrupt)?),
            Self::Rows(formula) => Some(row_by_row(formula, block, rows, &among, interrupt)?),
        };
        Ok(passing.map(|it| it & among))
    }
}

impl FieldTest {
    /// A search's `pod:x` reads an attribute and a resource's, of which rows seldom have both.
    fn select(
        &self,
        block: &Block,
        rows: &Range<usize>,
        among: &Selection,
        until: &Interrupt,
    ) -> Result<Selection> {
        let columns = &self.formula.columns;
        let present = columns.iter().filter(|it| !block.field(it).is_null());
        let Ok(column) = present.at_most_one().map(|it| it.unwrap_or(&columns[0])) else {
            return row_by_row(&self.formula, block, rows, among, until);
        };
        let field = block.field(column);
        let passing = self.passing(column, field.dictionary(), until)?;
        Ok(field.select(&passing, rows.clone(), among))
    }

    fn passing(
        &self,
        column: &Column,
        dictionary: &Arc<Dictionary>,
        interrupt: &Interrupt,
    ) -> Result<Arc<CodeSet>> {
        let (mut known, key) = (self.passing.lock(), Arc::as_ptr(dictionary).addr());
        if let Some(passing) = known.get(&key) {
            return Ok(passing.clone());
        }
        let values = &mut OnlyField(column, dictionary.values());
        let passing = Arc::new(CodeSet::new(&verdicts(&self.formula, values, interrupt)?));
        known.insert(key, passing.clone());
        Ok(passing)
    }
}

fn row_by_row(
    formula: &Formula,
    block: &Block,
    rows: &Range<usize>,
    among: &Selection,
    interrupt: &Interrupt,
) -> Result<Selection> {
    let tested = &mut Gathered {
        block,
        range: rows.clone(),
        selection: among.clone(),
    };
    Ok(among.narrowed(&verdicts(formula, tested, interrupt)?))
}

fn verdicts(test: &Formula, rows: &mut impl Columns, until: &Interrupt) -> Result<BooleanBuffer> {
    Ok(only_true(test.evaluate(rows, until)?.as_boolean())
        .into_parts()
        .0)
}

/// Rows that have these values of one field, and no other field.
struct OnlyField<'a>(&'a Column, ArrayRef);

impl Columns for OnlyField<'_> {
    fn len(&self) -> usize {
        self.1.len()
    }

    fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        Ok(match column == self.0 {
            true => self.1.clone(),
            false => new_null_array(self.1.data_type(), self.len()),
        })
    }

    fn keep(&mut self, _: &BooleanArray) -> Result<()> {
        unreachable!("formulas drop no rows")
    }
}

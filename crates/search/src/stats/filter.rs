//! A `where` after `stats`.
//!
//! Invariant: a term keeps the groups of a text key whose rows it would have kept before `stats`.
//! So it is compiled by the same code, to a predicate of one column, and the scan's evaluator puts
//! that to the keys. Only the columns of numbers, which rows do not have, are tested here.

use itertools::Itertools;
use stratum_plan::{Fixed, Predicate, Scalar};

use super::{Cell, Stats};
use crate::{
    compile::{self, PossibleList},
    field::{Field, Names, Prefix, text_column},
    mistake::{Mistake, Result},
    quantity::{self, Number},
    syntax::{Call, Comparison, Form, Name, Query, Step, Term},
};

/// A filter of groups.
#[derive(Clone, Debug)]
pub(super) enum Test {
    All(Vec<Test>),
    Any(Vec<Test>),
    Not(Box<Test>),
    /// This and the next are of a column of numbers.
    Exists(usize),
    Number(usize, Comparison, Number),
    /// A place in [`Stats::text_tests`].
    Text(usize),
}

/// A key that is text, by the rules that its field has.
#[derive(Clone, Debug)]
pub(super) enum TextKey {
    Column(Fixed),
    Pattern(Fixed),
    /// An attribute or a parsed field, with the key that may name its unit.
    Keyed(String),
    /// Likewise, of one that may be a list.
    Listed(String),
}

impl TextKey {
    pub fn of(names: &Names, call: &Call) -> Option<Self> {
        let name = &call.name.text;
        if call.has_brackets || !names.value(name).data_type().is_string() {
            return None;
        }
        Some(match names.field(name) {
            Field::Column(column) | Field::Shadowed(column @ (Fixed::Level | Fixed::Body), ..) => {
                Self::Column(column)
            }
            Field::Pattern(_) | Field::Anywhere(Prefix::None, "pattern", _) => {
                Self::Pattern(text_column(names.signal))
            }
            field if !field.may_be_list() => Self::Keyed(field.key().to_owned()),
            field => Self::Listed(field.key().to_owned()),
        })
    }

    /// The column by which a predicate refers to the key.
    pub fn stand_in(&self) -> Fixed {
        match self {
            Self::Column(column) | Self::Pattern(column) => *column,
            Self::Keyed(_) | Self::Listed(_) => Fixed::Host,
        }
    }
}

impl Stats {
    /// What the filters ask of the keys that are text: a place in the scan's answer, and a predicate
    /// whose only column stands for that one.
    pub fn text_tests(&self) -> &[(usize, Predicate)] {
        &self.text_tests
    }

    /// The mistake of a [`PossibleList`] in its filters, if the groups show it to be a list. `verdicts` are
    /// those of the [`Self::text_tests`].
    pub fn check_lists(&self, verdicts: &[Vec<bool>]) -> Result<()> {
        let passes_any = |test: usize| verdicts[test].contains(&true);
        let mut lists = self.possible_lists.iter();
        let list = lists.find(|(whole, _)| !passes_any(*whole) && passes_any(whole + 1));
        list.map_or(Ok(()), |(_, mistake)| Err(mistake.clone()))
    }

    pub(super) fn test(&mut self, filter: &Query, step: &Step, is_negated: bool) -> Result<Test> {
        let mut each = |parts: &[Query]| {
            parts
                .iter()
                .map(|it| self.test(it, step, is_negated))
                .try_collect()
        };
        Ok(match filter {
            Query::All(parts) => {
                let mut tests: Vec<_> = each(parts)?;
                tests.extend(self.range_test(parts));
                Test::All(tests)
            }
            Query::Any(parts) => Test::Any(each(parts)?),
            Query::Not(part) => Test::Not(self.test(part, step, !is_negated)?.into()),
            Query::Term(term) if let Some(name) = &term.field => {
                let (text, at) = (name.clone(), term.whole());
                let column = self.column(&Name { text, at })?;
                let Some(Some(key)) = self.texts.get(column) else {
                    return self.number_test(column, &term.unquoted().unwrap_or(term.clone()));
                };
                let stand_in = Scalar::from(key.stand_in());
                let field = match key {
                    TextKey::Column(column) => Field::Column(*column),
                    TextKey::Pattern(column) => Field::Masked(*column),
                    TextKey::Keyed(key) => Field::Parsed(key, &stand_in),
                    TextKey::Listed(key) => Field::Grouped(key, &stand_in),
                };
                let test = |term: &Term| compile::of_field(self.signal, field, term);
                let (predicate, place) = (test(term)?, self.text_tests.len());
                let list = PossibleList::of(self.signal, term, test).filter(|_| is_negated);
                self.text_tests.push((column, predicate));
                if let Some(list) = list {
                    let tests = [list.as_value, list.as_items];
                    self.text_tests.extend(tests.map(|it| (column, it)));
                    self.possible_lists.push((place + 1, list.mistake));
                }
                Test::Text(place)
            }
            _ => {
                let message = "after `stats`, a filter names a column, as in `where count>10`";
                return Err(Mistake::new(step.at.clone(), message));
            }
        })
    }

    /// Of a key that may be a list, one member must pass all the bounds of a range.
    fn range_test(&mut self, parts: &[Query]) -> Option<Test> {
        let (bounds, _) = compile::split_range(parts)?;
        let (text, at) = (bounds[0].field.clone()?, bounds[0].whole());
        let column = self.column(&Name { text, at }).ok()?;
        let key @ TextKey::Listed(name) = self.texts.get(column)?.as_ref()? else {
            return None;
        };
        let range = compile::within_bounds(Field::Grouped(name, &key.stand_in().into()), &bounds)?;
        self.text_tests.push((column, range));
        Some(Test::Text(self.text_tests.len() - 1))
    }

    fn number_test(&mut self, column: usize, term: &Term) -> Result<Test> {
        if (term.comparison, term.form, &*term.value) == (Comparison::Is, Form::Word, "*") {
            return Ok(Test::Exists(column));
        }
        let length = quantity::duration(&term.value);
        let in_unit = length.zip(self.units[column]);
        let in_unit = in_unit.map(|(nanos, unit)| Number::of_units(nanos, unit));
        let number = Number::typed(&term.value).or(in_unit);
        let wrong = |message| Mistake::new(term.at.clone(), message);
        let number = match (number, length) {
            (Some(number), _) if term.form != Form::Regex => number,
            (None, Some(nanos)) if term.form != Form::Regex => {
                let mistake = wrong(format!(
                    "{} has no known unit of time: compare it with a number, or use a field whose name ends in a unit such as _ms",
                    self.names[column]
                ));
                self.expect_durations(column, mistake)?;
                nanos.into()
            }
            _ => return Err(wrong("expected a number or a duration".to_owned())),
        };
        Ok(Test::Number(column, term.comparison, number))
    }
}

impl Test {
    pub fn passes(&self, columns: &[Vec<Cell>], verdicts: &[Vec<bool>], row: usize) -> bool {
        stratum_memory::checkpoint();
        let passes = |part: &Self| part.passes(columns, verdicts, row);
        match self {
            Self::All(parts) => parts.iter().all(passes),
            Self::Any(parts) => parts.iter().any(passes),
            Self::Not(part) => !passes(part),
            Self::Exists(column) => columns[*column][row] != Cell::Null,
            Self::Number(column, comparison, bound) => {
                let ordering = columns[*column][row].number().map(|it| it.order(*bound));
                ordering.is_some_and(|it| comparison.typed().holds(it))
            }
            Self::Text(test) => verdicts[*test][row],
        }
    }
}
